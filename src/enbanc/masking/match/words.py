"""Words that look like names in a contract and are not, and words that announce a name."""

import re
from collections.abc import Callable

Ordinary = Callable[[str], bool]
"""Whether a word is a number, or also an English word in lower case."""


def listed(words: str) -> frozenset[str]:
    return frozenset(words.split())


GRAMMAR = listed(
    """
    a about above according after against all also although among an and any are as at be because been before
    being below between both but by can could dear during each either every except following for from further
    had has have having he hello her here hereby herein hereinafter hereof hereto hereunder hi him his however
    if in including into is it its me must my neither no nor not nothing notwithstanding now of on once only
    or other otherwise our out over per please provided pursuant re regarding said shall she should since so
    subject such than that the their them then there therefore these they this those through to together under
    unless until upon us was we were what when where whereas whereby whereof whether which while who whom
    whose with within without would you your yours
    """
)
"""No name holds one of these, but as a link in lower case."""

DETERMINERS = listed("a an any each every such the this")

HONORIFICS = listed(
    """
    adv capt captain dame doctor dr dra frau herr hon imam judge lady lic lord madam madame maitre messrs miss
    mlle mme mr mrs ms mx prof professor rabbi rev revd reverend sgt sheikh shri sir smt sra
    """
)

ROLES = listed(
    """
    accountant administrator advertiser adviser advisor affiliate agent appellant applicant arbitrator
    architect artist assignee assignor assistant attention attn attorney auditor author authorised authorized
    barrister beneficiary borrower broker buyer carrier caterer cc ceo cfo chair chairman chairperson
    charterer chief claimant clerk client consultant contractor contributor controller coo counsel
    counterparty creditor cto customer date dated dealer debtor decedent defendant deponent deputy developer
    director disclosee discloser distributor donee donor email employee employer engineer esq everyone
    executed executive executor executrix expert exporter ext facsimile fax founder franchisee franchisor
    grantee grantor guarantor guardian hirer holder husband importer indemnitee indemnitor insured insurer
    intern investor issuer kc landlord leaver lender lessee lessor licensee licensor liquidator manager
    managing manufacturer mediator member mobile mortgagee mortgagor name notary observer occupation offeree
    offeror officer operator owner paralegal parent party patient payee payer petitioner phd phone physician
    plaintiff pledgee pledgor president print printed processor producer promisee promisor provider publisher
    purchaser qc receiver recipient representative reseller resident respondent secretary seller servicer
    settlor shareholder shipper signatory signature signed solicitor sponsor spouse stockholder student
    subcontractor sublicensee subprocessor subscriber subsidiary supplier surety surveyor tel telephone tenant
    testator testatrix title trainee transferee transferor treasurer trustee undersigned underwriter user
    vendor vice volunteer wife witness witnessed
    """
)
"""What contracts call a person in place of her name, and the labels of a signature block."""

GENERIC = listed(
    """
    acceptance access account accounting acknowledgement acquisition act acting action addendum additional
    address administration administrative advance adverse advice affair affidavit agreed agreement allowance
    alternative amend amended amendment amount annex annual appeal appendix applicable application appointment
    approval approved arbitral arbitration area arrangement article assessment asset assign assignment
    associate assumed attachment audit authority availability award background balance bankruptcy base basic
    benefit bid board bonus breach bribery budget building business calendar capital card cash cause central
    certificate certified chancery change chapter charge chargor circuit city civil claim class clause closing
    code collateral commencement commercial commission commitment committee common commonwealth communication
    company compensation competition completion compliance comply component condition conduct confidential
    confidentiality consent consequential consideration consortium construction consulting consumer contact
    content continuity contract contractual contribution contributor control convention conversion convertible
    copy copyright corporate corporation corruption cost counterpart country county court covenant coverage
    credit criminal crown currency current damage data day debenture debt declaration deed default deferred
    definition deliverable delivered delivery demand department deposit derivative description design
    designated detail development directive disaster disclaimer disclose disclosed disclosing disclosure
    dispute distribution district dividend division document documentation downtime draft drawdown due duly
    duty economic effect effective electronic eligible emergency employment encumbrance end enforcement
    engagement engineering entire entitlement entity environmental equipment equity escrow estate event
    exchange excluded exclusive execution exercise exhibit existing expense expiration expiry export express
    facility fair faithfully family federal fee feedback field final finance financial financing first fiscal
    fitness fixed force foregoing form framework fraud full fund funding general gift global god goods
    governing government governmental gross group guarantee guaranteed guaranty guideline head health hearing
    high holding hour human identification identity implied improvement incentive income incorporated
    indebtedness indemnification indemnified indemnify indemnifying indemnity indenture independent index
    indicator information infringe initial injury insolvency instruction instrument insurance intellectual
    intent interest interim internal international interpretation invention inventory investment invoice
    irrevocable issue issuing item joint judgment judicial jurisdiction jury justice key labor labour land
    last law lead lease leased leave legal legislation letter level liability liable licence license licensed
    licensing lien limit limitation limited liquidated list litigation loan local loss magistrate maintenance
    majeure majority management market marketing master material materials matter maturity maximum meeting
    memorandum merchant merchantability merger milestone minimum minute miscellaneous module monies month
    monthly mortgage mutual national negligence net network new non notary note notice number objective
    obligation offer office official online open operating operation opinion option order ordinance ordinary
    original output outstanding overview package paragraph parcel part participant particular partner
    partnership passport patent payable payment payroll pension people performance period permit permitted
    person personal personnel phase plan platform pledge policy practice practitioner pre preference preferred
    premise premium present price pricing primary principal privacy private probate procedure proceeding
    process processing procurement product professional profit program programme project promissory proof
    property proposal proprietary protection protocol provision public purchase purchased purpose qualified
    quality quarter quarterly query rate real receipt receivable receiving recipient recital record recovery
    ref reference regard regional register registered registrar registration registry regulation regulatory
    related relation release relevant remedy renew renewal rent report representation republic request
    required requirement research reserve reserved residential resolution resource response restated
    restricted restriction retention return revenue review revolving right risk routing royalty rule safety
    salary sale sanction schedule scheme scope seal sealed second secret section secured security senior
    separation series server service settlement sever severance share sheet sincerely site social software
    solicit sort source special specification staff standard start state statement statute statutory steering
    stock sub subscription sum summary superior supervisory supplement supply support supreme survival sworn
    system target tax team technical technology tenancy term terminate termination terms territory test
    testament third tier time tool tort total trade trademark trading training transaction transfer transition
    treasury treaty trial tribunal trust type undertaking union unit united update upgrade uptime use value
    variation venture version vesting voting wage waive waiver warrant warranty website week wire work worker
    working workplace written year
    """
)
"""What defined terms and headings are made of. A name that holds no other word needs a sign."""

PUBLIC = listed(
    """
    aaa aba abn ach acn ai apac api bacs bic ccpa cfr chaps cif cin cip cisg cnpj covid cpt crn dap ddp dfars
    dob dpa dpu dss dx ebitda eea ein emea erisa eu eula eur euribor exw fca fcpa fda finra fob ftc ftp gaap
    gbp gdpr gmt gst hipaa hm hmrc hr http iban icc id ifrs ii iii incoterms ip ipr irs isin iso iv jams lcia
    lei libor msa nasdaq nda nhs ni nyse ofac pan paye pci pdf pii rics saas sdk sec siac siren siret sla soc
    sofr sonia sow ssn swift tin tupe uae ucc uen uk uncitral url usa usc usd utr vat vin wipo xml
    """
)
"""Laws, regulators and the trade's abbreviations, which a clause needs."""

CALENDAR = listed(
    """
    apr april aug august dec december feb february friday jan january jul july jun june mar march may monday
    nov november oct october saturday sep sept september sunday thursday tuesday wednesday
    """
)

PLACES = listed(
    """
    africa african alabama alaska america american arab arizona arkansas asia australia australian austria
    belgian belgium benelux brazil brazilian britain british california canada canadian carolina cayman china
    chinese colorado columbia connecticut dakota danish delaware denmark dutch eastern emirates england
    english europe european finland florida france french georgia german germany hampshire hawaii hong idaho
    illinois india indian indiana iowa ireland irish islands israel italian italy japan japanese jersey kansas
    kentucky kingdom kong korea korean london louisiana luxembourg maine maryland massachusetts mexican mexico
    michigan minnesota mississippi missouri montana nebraska netherlands nevada nigeria northern norway
    norwegian ohio oklahoma ontario oregon pennsylvania poland polish portugal quebec russia scotland scots
    scottish singapore southern spain spanish sweden swedish swiss switzerland tennessee texas utah vermont
    virginia wales washington welsh western wisconsin wyoming york zealand
    """
)
"""Jurisdictions, since a clause needs its governing law."""

BODIES = listed(
    """
    academy advocates agency airlines airways associates association attorneys bancorp bank brothers builders
    capital chambers charity church clinic club college company consultants consulting cooperative council
    court developments energy engineering enterprises estate estates farms federation finance financial foods
    foundation fund group health healthcare holdings homes hospital hotel hotels industries institute
    insurance international investments laboratories labs law lawyers legal logistics management manufacturing
    media motors mutual partners partnership pharma pharmaceuticals properties realty school services society
    software solicitors solutions sons studio studios systems technologies trading trust union university
    ventures
    """
)
"""What the name of an organisation with no legal form often holds."""

_OF_THE_TRADE = GENERIC | ROLES | PUBLIC
_PREFIXES = "", "dis", "non", "re", "sub", "un"
_SUFFIX = re.compile(r"(?:s|es|ed|ing|er|ly|al|able|ability|ation|ment|y|ie[sd]|ication)$")


def is_among(word: str, words: frozenset[str]) -> bool:
    """In any case, and also in the plural."""
    return not words.isdisjoint(_singulars(word))


def is_generic(word: str) -> bool:
    return word.lower() in GRAMMAR or is_among(word, _OF_THE_TRADE)


def stems(word: str) -> set[str]:
    """What the word may have been made from: Disclaimers from claim, Indemnified from indemnify."""
    roots = {form.removeprefix(prefix) for form in _singulars(word) for prefix in _PREFIXES}
    cut = {root[:at] for root in roots for at in range(4, len(root)) if _SUFFIX.match(root, at)}
    made = roots | {root + ending for root in cut for ending in ("", "e", "y")}
    return _singulars(word) | {stem for stem in made if len(stem) > 3}


def _singulars(word: str) -> set[str]:
    word = word.lower()
    return {word, word.removesuffix("s"), word[:-3] + "y" if word.endswith("ies") else word}
