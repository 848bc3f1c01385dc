"""What is left out neither joins its neighbours nor takes them along, and nothing else brings it back."""

import pytest
from selectolax.lexbor import LexborHTMLParser

from enbanc.documents import read_document
from enbanc.documents.css import Sheet
from enbanc.documents.document import Remark
from tests.documents.test_paint import solid
from tests.documents.test_unseen import MARKER, ink, new_box, old_box
from tests.documents.word_files import paragraph, run, word_file

WHITE = ink("FFFFFF")


def said(names):
    return [Remark[name].value for name in names.split()]


def markdown(tmp_path, source):
    (tmp_path / "a.md").write_text(source)
    return read_document(tmp_path / "a.md")


@pytest.mark.parametrize("look", [WHITE, solid("000000", "<e:alpha e:val='100000'/>")])
@pytest.mark.parametrize(
    ("content", "between"),
    [
        ("<w:t> </w:t>", " "),
        ("<w:t> or </w:t>", " "),
        ("<w:tab/>", " "),
        ("<w:br/>", " "),
        ("<w:br w:type='page'/>", "\n\n"),
    ],
)
def test_unseen_space_keeps_words_apart(tmp_path, look, content, between):
    body = paragraph(run("12"), f"<w:r><w:rPr>{look}</w:rPr>{content}</w:r>", run("30"))
    assert read_document(word_file(tmp_path / "a.docx", body)).text == f"12{between}30"


@pytest.mark.parametrize(
    ("pieces", "look", "seen"),
    [
        ("12|x|30", WHITE, "12 30"),
        ("the| |'Fee'", WHITE, "the 'Fee'"),
        ("Buyer| or Seller|'s", "<w:strike/>", "Buyer's"),
        ("Buyer| or Seller|'s", WHITE, "Buyer's"),
        ("12| or 90|.", WHITE, "12."),
        ("(|or |12)", "<w:strike/>", "(12)"),
        ("part|y|ies", "<w:strike/>", "parties"),
        ("12| |30", "<w:vanish/>", "1230"),
        ('"Closing| Date|"', "<w:strike/>", '"Closing"'),
        ("$|1.5 million |2 million", "<w:strike/>", "$2 million"),
        ("5| or 6|%", "<w:strike/>", "5%"),
        ("year 1| or |250", "<w:strike/>", "year 1 250"),
        ("$1|5|0,000", "<w:strike/>", "$10,000"),
        ("$1|0 million or $2|5 million", "<w:strike/>", "$15 million"),
        ("year 1| or 2 |250", "<w:strike/>", "year 1 250"),
        ("30| business|-day", "<w:strike/>", "30-day"),
        ("Licens|or and |ee", "<w:strike/>", "Licensee"),
        ("$1|5|0,000", "\n  <w:strike/>\n", "$10,000"),
        ("$1||0,000", f"\n  {WHITE}\n", "$10,000"),
        ("By: __|sign here|__", WHITE, "By: ____"),
    ],
)
def test_a_gap_is_left_only_where_a_reader_sees_one(tmp_path, pieces, look, seen):
    before, unseen, after = pieces.split("|")
    body = paragraph(run(before), run(unseen, look), run(after))
    assert read_document(word_file(tmp_path / "a.docx", body)).text == seen


def test_struck_markdown_takes_no_room(tmp_path):
    assert markdown(tmp_path, "at 5<del> or 6</del>%").text == "at 5%"
    assert markdown(tmp_path, "in 20<s><b>23</b> or <b>20</b></s>24").text == "in 2024"


@pytest.mark.parametrize("content", ["<w:tab/>", "<w:br/>"])
def test_a_struck_tab_or_break_keeps_figures_apart(tmp_path, content):
    struck = f"<w:r><w:rPr><w:strike/></w:rPr>{content}</w:r>"
    body = f"<w:p><w:r><w:t>12</w:t></w:r>{struck}<w:r><w:t>30</w:t></w:r></w:p>"
    assert read_document(word_file(tmp_path / "a.docx", body)).text == "12 30"


def test_a_blank_that_looks_like_mark_up_is_kept(tmp_path):
    assert markdown(tmp_path, "Fees\n\n[Tenant]: <Company>").text == "Fees\n\n[Tenant]: <Company>"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the form of Markdown's own mark-up")
@pytest.mark.parametrize("source", ["[Tenant]: <Occupier>", "Fill <code> in. <code>A1</code>"])
def test_a_rarer_blank_that_looks_like_mark_up_is_kept(tmp_path, source):
    assert "<" in markdown(tmp_path, f"Fees\n\n{source}").text


@pytest.mark.parametrize(
    "style", ["color: white", "visibility: hidden", "opacity: 0", "text-decoration: line-through"]
)
def test_unseen_markdown_keeps_words_apart(tmp_path, style):
    assert markdown(tmp_path, f"12<b style='{style}'> or </b>30").text == "12 30"


def filled(name, change):
    kind = "srgbClr" if len(name) == 6 else "schemeClr"
    return new_box(f"<a:solidFill><a:{kind} val='{name}'><a:{change}/></a:{kind}></a:solidFill>")


@pytest.mark.parametrize(
    ("box", "remark"),
    [
        (filled("FFFFFF", "alpha val='100000'"), "BLACKED_OUT"),
        (filled("bg1", "lumMod val='50000'"), "BLACKED_OUT"),
        (old_box("", "<v:fill opacity='1'/>"), "BLACKED_OUT"),
        (filled("FFFFFF", "alpha val='50000'"), "FAINT"),
        (new_box("<a:gradFill/>"), "FAINT"),
    ],
)
def test_a_redaction_in_a_box_is_left_out_or_remarked_on(tmp_path, box, remark):
    content = box % f"<w:txbxContent>{paragraph(run('90', MARKER))}</w:txbxContent>"
    document = read_document(word_file(tmp_path / "a.docx", paragraph(f"<w:r>{content}</w:r>")))
    assert document == ("90" * (remark == "FAINT"), said(f"{remark} TEXT_BOX"))


@pytest.mark.parametrize(
    ("fill", "own", "seen", "remark"), [("tx1", "FFFFFF", "", "WHITE"), ("bg1", "FF0000", "90", "FAINT")]
)
def test_a_runs_colour_overrules_the_fill_of_its_style(tmp_path, fill, own, seen, remark):
    style = f"<w:style w:type='paragraph' w:styleId='Body'><w:rPr>{solid(fill)}</w:rPr></w:style></w:styles>"
    file = word_file(
        tmp_path / "a.docx", paragraph(run("90", ink(own)), style="Body"), ("</w:styles>", style)
    )
    assert read_document(file) == (seen, said(remark))


def test_a_theme_may_give_white_as_the_colour_of_a_window(tmp_path):
    body = paragraph(run("90", "<w:color w:val='FFFFFF' w:themeColor='background1'/>"))
    assert read_document(word_file(tmp_path / "a.docx", body, (' lastClr="FFFFFF"', ""))).text == ""


@pytest.mark.parametrize(
    ("rules", "style"),
    [
        ("a:hover {color: red}", "color: #000; background: #000"),
        ("a:link, .Link {color: blue}", "background: black"),
        ("a:hover {color: red} .cut {background: black}", ""),
        ("table th {background: #eee}", "color: white"),
        ("@media print {body {font: 12pt serif}}", "font-size: 0"),
        ("p b {color: red; background: #eee}", "color: #000; background-color: #000"),
        ("p b {text-shadow: 1px 1px #ccc}", "background: black"),
        ("::selection {color: red} :root {color: #111}", "background: black"),
        ("", "background: black none repeat scroll 0% 0%"),
        ("", "background: rgba(0, 0, 0, .95)"),
        ("", "color: white; -webkit-text-stroke: #ffffff"),
        ("@media print {body {color: #000}}", "background: black"),
        ("b {color: #111} @media print {* {color: black !important}}", "background: black"),
        ("p b {color: black}", "color: white"),
        (".dark p {background: navy}", "color: white"),
    ],
)
def test_a_rule_that_cannot_show_text_does_not_bring_it_back(tmp_path, rules, style):
    source = f"<style>{rules}</style>\n\nPay <b class='cut' style='{style}'>90</b> now"
    assert markdown(tmp_path, source).text == "Pay now"


@pytest.mark.parametrize(
    "rules",
    [
        "p > b {color: red}",
        ":not(i):hover {color: red}",
        ":is(i, b) {color: red}",
        "@media screen {p {color: red}}",
        "p b {background: white !important}",
        "p b {color: red} @media print {b {color: #000}}",
        "p b {color: red} @media print {b {color: #000 !important}}",
        "b {color: white} @media print {b {color: #000}}",
        "p {color: white; background: navy} @media print {b {color: #000}}",
    ],
)
def test_text_that_a_rule_may_show_is_read_with_a_remark(tmp_path, rules):
    source = f"<style>{rules}</style>\n\nPay <b style='background: black'>90</b>"
    assert markdown(tmp_path, source) == ("Pay 90", said("STYLE_SHEET FAINT"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reader knows only part of CSS")
@pytest.mark.parametrize(
    ("rules", "seen"),
    [
        (":root {color-scheme: dark} body {background: #111}", "Pay 90"),
        ("b {background: currentColor} b a {color: inherit}", "Pay"),
    ],
)
def test_rarer_rules_for_colours_are_followed(tmp_path, rules, seen):
    source = f"<style>{rules}</style>\n\nPay <b><a href='a'>90</a></b>"
    assert markdown(tmp_path, source).text == seen


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a viewer could add that wrapper")
def test_white_text_is_read_if_a_viewers_wrapper_gives_it_a_background(tmp_path):
    source = "<style>h1 {color: white} .page h1 {background: navy}</style>\n\n# Fees"
    assert markdown(tmp_path, source).text == "Fees"


@pytest.mark.parametrize(
    ("source", "seen", "remarks"),
    [
        ("<title>NDA</title>\n\nTo <Title>.\n\nFees", "To <Title>.\n\nFees", ""),
        ("To <title>.\n\nFees <svg><title>Logo</title></svg>", "To <title>.\n\nFees", ""),
        ("To <Title>.\n\nEnd with `</title>`", "To <Title>.\n\nEnd with </title>", ""),
        ("To <S> <s>or <S> not</s> now", "To <S> now", "STRUCK"),
        ("To <S>not</s> pay", "To pay", "STRUCK"),
        ("Plan\n\n<iframe src='a.pdf'>\n\nFees", "Plan\n\nFees", "PICTURE"),
        ("Plan\n\n<script src='a.js'>\n\nFees", "Plan", "UNENDED_TAG"),
        (
            "[Tenant]: ______ (signature)\n\n[Tenant] pays",
            "[Tenant]: ______ (signature)\n\n[Tenant] pays",
            "",
        ),
        ("Fees[^1]\n\n[^1]: Ibid.", "Fees[^1]\n\n[^1]: Ibid.", ""),
        ("Fees\n\n[Tenant]: Northwind", "Fees", "DEFINITION"),
        ("[Tenant]: <Name>\n[On]: <date>\n\n(a) Fees", "[Tenant]: <Name>\n\n[On]: <date>\n\n(a) Fees", ""),
        ("Fees\n\n[a]: <Name> (ask Bob)\n[b]: <Date>\n  'and Jo'\n[c]: <Zorbix>", "Fees", "DEFINITION"),
        ("Fees\n\n[Ask Bob, it is 90]: <date>", "Fees", "DEFINITION"),
        ("<section>Fees</section>\n\n<section>\n<del><p>Old</p></del>", "Fees", "STRUCK"),
        ("<label>Fees</label>\n\n<label>\n<del><p>Old</p></del>", "Fees", "STRUCK"),
        ("<article>Fees</article>\n\n<article>\n2*3*4", "Fees\n\n2*3*4", ""),
        ("<style>code {opacity: 0}</style>\n\nFees <code>1</code> <code>2", "Fees", "HIDDEN"),
        (
            "<style>p a {color: #000}</style>\n\n<a href='a' style='background: #000'>Fees</a>",
            "Fees",
            "STYLE_SHEET FAINT",
        ),
        ("<b>1. Rent</b> is due. <b>2. Term<b> runs", "1. Rent is due. 2. Term runs", ""),
        ("<p><s>5</s> 6</p><table><tr><td><s>900<td>Fee</table>", "6\n\nFee", "STRUCK TABLE"),
        ("Fill <del>`OLD`</del>`NEW` in", "Fill NEW in", "STRUCK"),
        ("It is <del>not <!-- <del> --></del> due", "It is due", "STRUCK COMMENT"),
        ("<script>write('<script>'); key = 9</script>\n\nFees", "Fees", ""),
        ("<address>Leeds</address>\n\nTo <address>.", "Leeds\n\nTo <address>.", ""),
        ("Fees\n\n[comment]: <TODO> (ask Bob)\n[//]: ... (and Jo)", "Fees", "DEFINITION"),
        ("[^1]: Ibid.\n[terms]: https://a.example\n[//]: # (ask Bob)", "[^1]: Ibid.", "DEFINITION"),
        (
            "[Tenant]:\n....\n\n> [Buyer]: ....\n[//]: # (ask Bob)",
            "[Tenant]: ....\n\n[Buyer]: ....",
            "DEFINITION",
        ),
        (
            "<style>b {opacity: 0} @keyframes f {from {opacity: 0} to {opacity: 1}}</style>\n\nIs <b>not</b>",
            "Is not",
            "STYLE_SHEET",
        ),
        ("<style>p {color: #fff} p::before {background: navy}</style>\n\nFees", "Fees", "STYLE_SHEET FAINT"),
        ("<style>.page p {display: none}</style>\n\nFees", "Fees", "STYLE_SHEET"),
        ("It is <font color='#0000'>not</font> due", "It is not due", ""),
        ("<hr style='height: 1px'>\n\n<style>p:after {height: 0}</style>\n\nFees", "Fees", ""),
    ],
)
def test_mark_up_takes_no_visible_text_unremarked(tmp_path, source, seen, remarks):
    assert markdown(tmp_path, source) == (seen, said(remarks))


def test_many_animations_ask_no_more_of_an_element_than_one():
    def doubted(count):
        rules = (f"@keyframes a{n} {{{n}% {{opacity: .{n}}} to {{background: red}}}}" for n in range(count))
        return Sheet("".join(rules), LexborHTMLParser("<p>")).doubted

    assert doubted(100) == doubted(1) != {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has the form of a struck sentence between two"
)
def test_a_strike_beside_a_figures_comma_leaves_it_whole(tmp_path):
    assert markdown(tmp_path, "Pay £5<del> (five)</del>,000").text == "Pay £5,000"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the form of a blank")
@pytest.mark.parametrize("source", ["<section>\n<del><p>SECRET</p></del>", "[SECRET is 90]: <date>"])
def test_unseen_text_beside_what_looks_like_a_blank_is_left_out(tmp_path, source):
    assert "SECRET" not in markdown(tmp_path, f"Fees\n\n{source}").text
