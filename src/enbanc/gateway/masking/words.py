"""Words that look like names in a contract and are not."""

import re

ROLES = frozenset(
    """
    administrator advertiser adviser advisor affiliate agency agent agreement applicant arbitrator assignee
    assignor author bank beneficiary board borrower broker business buyer carrier client co committee
    company consultant contract contractor contributor controller corp corporation counsel counterparty
    customer dealer developer director disclosee discloser distributor employee employer everyone executive
    exporter franchisee franchisor grantee grantor group guarantor holder holding importer inc indemnitee
    indemnitor insurer investor issuer landlord lender lessee lessor licence license licensee licensor
    limited llc llp lp ltd manager manufacturer member merchant merger offeree offeror officer operator our
    owner parent partner partnership party payee payer plc processor producer product program promisee
    promisor provider publisher purchaser receiver recipient representative reseller right seller service
    servicer shareholder shipper software sponsor stockholder sub subcontractor sublicensee subprocessor
    subscriber subsidiary supplier tenant term territory transferee transferor trust trustee underwriter us
    user vendor we you your
    """.split()  # noqa: SIM905
)
"""What contracts call a party or a thing in place of its name."""

LEGAL = frozenset(
    """
    addendum amend arbitral arbitration assign breach clause comply confidential consequential covenant
    disclose encumbrance escrow exclusive force foregoing guarantee guaranty indemnify indemnity infringe
    invoice irrevocable jurisdiction liability lien majeure miscellaneous monies negligence pursuant recital
    remedy renew royalty sever solicit statutory terminate tort trademark waive whereas
    """.split()  # noqa: SIM905
)
"""Ordinary words that are too rare outside contracts for the model's vocabulary."""

DETERMINERS = frozenset(("a", "an", "any", "each", "every", "such", "the", "this"))
NEVER_FIRST = DETERMINERS | {"and", "between", "both", "by", "for", "if", "neither", "of", "to", "with"}

PUBLIC = re.compile(
    r"(?:\b(?:Act|Area|Code|Commission|Convention|Court|Directive|Government|Law|Regulation|Rule|Union)s?"
    r"|(?:Force Majeure|Limited Liability|Arbitration Association|Stock Exchange).{0,20}"
    r"|^(?:Bureau|Commonwealth|County|Courts?|Department|District|State) of .*|^(?:New|York|Delaware)\b.{0,5}"
    r"|^(?:California|England|Wales|AAA|API|CCPA|COVID(?:-19)?|DFARS|DPA|EEA|ERISA|EU|EULA|FDA|FINRA|GAAP|GDPR"
    r"|HIPAA|HMRC|ICC|IFRS|IP|IRS|JAMS|LCIA|NASDAQ|NDA|NYSE|OFAC|SEC|SLA|SOW|UCC|UK|URL|U\.?S\.?A?|VAT)s?)$"
)
"""Laws, regulators, jurisdictions and the trade's abbreviations, which a clause needs."""

_PREFIXES = "", "dis", "non", "re", "sub", "un"
_SUFFIX = re.compile(r"(?:s|es|ed|ing|er|ly|al|able|ability|ation|ment|y|ie[sd]|ication)$")


def singulars(word: str) -> set[str]:
    word = word.lower()
    return {word, word.removesuffix("s"), re.sub("ies$", "y", word)}


def stems(word: str) -> set[str]:
    """What the word may have been made from: Disclaimers from claim, Indemnified from indemnify."""
    roots = {form.removeprefix(prefix) for form in singulars(word) for prefix in _PREFIXES}
    cut = {root[:at] for root in roots for at in range(4, len(root)) if _SUFFIX.match(root, at)}
    made = roots | {root + ending for root in cut for ending in ("", "e", "y")}
    return singulars(word) | {stem for stem in made if len(stem) > 3}
