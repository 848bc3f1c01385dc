"""Markdown is read as its viewers show it, or refused with its line and what to do."""

import pytest

from enbanc.documents import DocumentError
from tests.documents.test_left_out import markdown, said


@pytest.mark.parametrize(
    ("source", "seen"),
    [
        ("---\nclient: Northwind\n\ntags: [a]\n---\n# Term", "Term"),
        ("\ufeff---\r\n# private\r\nclient:\r\n  - Northwind\r\n...\r\nTerm", "Term"),
        ('---\n"dc:title": Northwind\n---\nTerm', "Term"),
        ("---\n- Northwind\n---\nTerm", "Term"),
        ("---\n\nclient:Northwind\n---\nTerm", "Term"),
        ("<div>30 <Party = Buyer> &amp; <jo@a.example></div>", "30 <Party = Buyer> & <jo@a.example>"),
        ("Fill \\<code> in. <code>A1</code>", "Fill <code> in. A1"),
        ("\\[Tenant]: <Occupier>", "[Tenant]: <Occupier>"),
        ("<div align=center style='page-break-after: always'>\n\nTerm\n\n</div></div>", "Term"),
        ("<del>\n\nOld\n\n1. Older\n\n</del>\n\nTerm", "Term"),
        ("<b>Rent <s>is</b> not</s> due", "Rent due"),
        ("Rent <s style='text-decoration: none'>due</s>", "Rent due"),
        (
            "`<style>code {display: none}</style>`\n\n    <font>",
            "<style>code {display: none}</style>\n\n<font>",
        ),
        ("+++\nclient = 'Northwind'\n+++\n\nTerm", "Term"),
        ("---\n\nTerm\n\n---\n\nFees", "Term\n\nFees"),
        ("| To |\n| --- |\n| Legal Department<br>Main<BR/>Street |", "To\n\nLegal Department Main Street"),
        ("<table><tr><td>Buyer<td>Seller<br>Ltd</table>", "Buyer\n\nSeller Ltd"),
        ("By <Company Name> of <address> on <DATE>.", "By <Company Name> of <address> on <DATE>."),
        ("<Title>\n**Fees** of <a sum> <a href='x'>here</a>", "<Title> Fees of <a sum> here"),
        ("`<Name>`, <https://a.example> and [b](<my file.md>)", "<Name>, https://a.example and b"),
        ("30<!-- or 90 --> <u>days</u>.", "30 days."),
        ("[//]: # (accept 90)\n\nIt shall ~~not~~ pay.![logo](a.png)", "It shall pay."),
        ("in&shy;dem\xadni\xad\nty", "indemnity"),
        ("$5,000<sup>1</sup> by the 1<sup>st</sup> for CO<sub>2</sub>", "$5,000¹ by the 1st for CO₂"),
        (
            "<ol start=4><li>Term<ol type=a><li>One</ol><li>Fees<ul><li>Two</ul></ol>",
            "4. Term\n\na. One\n\n5. Fees\n\nTwo",
        ),
        ("3) Term\n\n5) Fees", "3) Term\n\n5) Fees"),
        ("<ol><li>Term</li><del><li>Fees</li></del><li>Law</li></ol>", "1. Term\n\n3. Law"),
        ('<ol><li style="text-decoration: line-through">Term</li><li>Fees</ol>', "2. Fees"),
        ("<ol reversed><li>Term</li></ol>", "1. Term"),
        ("1. Term\n2. ~~Fees~~\n3. Law", "1. Term\n\n3. Law"),
        ("1. Term\n2. ~~Fees~~\n\n# Law", "1. Term\n\nLaw"),
        ("1. ~~Term~~\n   1. ~~Start~~\n   2. End", "1. 2. End"),
        ("<ol><li><s>Term</s><li>Fees</ol>Law", "2. Fees\n\nLaw"),
        ('<ol><li value="5">Term</li><li type="a">Fees</li></ol>', "5. Term\n\nf. Fees"),
        ('<ol reversed start="3"><li>Term</li><li>Fees</li></ol>', "3. Term\n\n2. Fees"),
        ('<ol style="list-style-type: upper-roman"><li>Term</li></ol>', "I. Term"),
        ('<ol style="list-style: none"><li>(a) Term</li></ol>', "(a) Term"),
        ('It is <span style="text-decoration: underline line-through">not</span> liable', "It is liable"),
    ],
)
def test_the_subset_is_read(tmp_path, source, seen):
    assert markdown(tmp_path, source).text == seen


@pytest.mark.parametrize(
    ("source", "seen", "remarks"),
    [
        ("It shall ~~not~~ pay ![fee](a.png)<!-- or 90 -->.", "It shall pay .", "STRUCK PICTURE COMMENT"),
        ("---\nThe Buyer shall pay.\n\n---\nLaw", "Law", "FRONT_MATTER"),
        ("To <Title>.\n\nEnd with `</title>`", "To <Title>.\n\nEnd with </title>", ""),
        ("To <S>not</s> pay", "To pay", "STRUCK"),
        ("[Tenant]: ____ (signature)\n\n[Tenant] pays", "[Tenant]: ____ (signature)\n\n[Tenant] pays", ""),
        ("Fees[^1]\n\n[^1]: Ibid.", "Fees[^1]\n\n[^1]: Ibid.", ""),
        ("See [MIT]\n\n[MIT]: LICENSE", "See MIT", "DEFINITION"),
        ("See [it][a]\n\n[a]: <https://a.example> 'A'\n[unused]: terms.md", "See it", ""),
        ("Fill <del>`OLD`</del>`NEW` in", "Fill NEW in", "STRUCK"),
        ("It is <del>not <!-- <del> --></del> due", "It is due", "STRUCK COMMENT"),
        ("<section>\n<del><p>Old</p></del>\n</section>\n\nFees", "Fees", "STRUCK"),
        ("<Annex>\n<del><p>Old</p></del>", "<Annex>", "STRUCK"),
        ("Fees\n\n[comment]: <TODO> (ask Bob)\n[//]: ... (and Jo)", "Fees", "COMMENT"),
        ("[^1]: Ibid.\n[terms]: https://a.example\n[//]: # (ask Bob)", "[^1]: Ibid.", "COMMENT"),
        (
            "[Tenant]:\n....\n\n> [Buyer]: ....\n[//]: # (ask Bob)",
            "[Tenant]: ....\n\n[Buyer]: ....",
            "COMMENT",
        ),
    ],
)
def test_what_is_left_out_is_remarked_on(tmp_path, source, seen, remarks):
    assert markdown(tmp_path, source) == (seen, said(remarks))


@pytest.mark.parametrize(
    ("source", "line", "advice"),
    [
        ("<style>h1 {color: white} .page h1 {background: navy}</style>\n\n# Fees", 1, "<style> is not"),
        ("<style>:root {color-scheme: dark}\n\n    </style>", 1, "save the file as .docx or .txt"),
        ("<link rel=stylesheet href=a.css>", 1, "<link> is not"),
        ("Plan\n\n<script>\n\nFees", 3, "<script> is not"),
        ("Plan\n\n<iframe src='a.pdf' />", 3, "<iframe> is not"),
        ("It\nis <font color=white>not</font> due", 2, "<font> is not"),
        ("<title>\nNDA</title>", 2, "</title> is not"),
        ("<div>\n<p>Term\n<p hidden>Fees</div>", 3, "attribute `hidden`"),
        ("a | b\n-|-\n1 | 2\n3 | <td bgcolor=black>4", 4, "attribute `bgcolor`"),
        ("Pay <b style='font-weight: bold; background: currentColor'>90</b>", 1, "style `background:"),
        ("<div style='margin-left: -9999px'>90</div>", 1, "style `margin-left:"),
        ("<div class='a'style='display:none'>90</div>", 1, "style `display:none`"),
        ("Fees\n\n<section>\n<del><p>Old</p></del>", 3, r"write \<section> if it is a blank"),
        ("Fill <code> in.\n<code>A1</code>", 1, r"write \<code> if it is a blank"),
        ("<table><tr><td><s>900<td>Fee</table>", 1, "<s> is never closed"),
        ("<ol>\n<li style='text-decoration: line-through'>Term<li>Fees</ol>", 2, "<li> is never closed"),
        ("Rent <del>is\n\nnow</del> due", 1, "runs on beyond its paragraph"),
        ("Rent <s not>is</s> due", 1, "closes nothing"),
        ("Fees\n\n<!-- ask Bob\n\nLaw", 3, "End it with -->"),
        ("Fees\n\n[Ask Bob]: <date>", 3, r"Write \[Ask Bob]: to show it, or delete it"),
        ("[Tenant] pays\n\n[Tenant]: <Occupier>", 3, r"Write \[Tenant]:"),
        ("---\r\nclient: A\r\n---\r\nFees\r\n\r\n[Tenant]: Northwind", 6, r"Write \[Tenant]:"),
    ],
)
def test_the_rest_is_refused_with_its_line(tmp_path, source, line, advice):
    with pytest.raises(DocumentError, match=f"a.md, line {line}: ") as refusal:
        markdown(tmp_path, source)
    assert advice in str(refusal.value)
