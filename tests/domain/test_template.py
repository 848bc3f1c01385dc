import datetime

import pytest

from enbanc.domain.template import Template
from enbanc.domain.turn import Turn

DAY = datetime.date(2027, 1, 1)


@pytest.mark.parametrize(
    "source",
    [
        "{% set n = range(2000) %}{% for a in n %}{% for b in n %}{% endfor %}{% endfor %}",
        "{% macro f(n) %}{% if n %}{{ f(n - 1) }}{{ f(n - 1) }}{% endif %}{% endmacro %}{{ f(19) }}",
        "{% set n = messages|length + 9 %}{% set large = n ** 1000000 %}",
        "{% set n = messages|length %}{% set long = 'a' * (n * 100000000) %}",
        *(
            "{% set s = messages[0].role %}" + f"{{% set s = {twice} %}}" * 24
            for twice in ("s + s", "s ~ s", "[s, s]|join", "'%s%s' % (s, s)", "s.join(['', '', ''])")
        ),
    ],
)
def test_a_template_that_works_without_writing_is_stopped(source):
    with pytest.raises(ValueError, match="too much work"):
        Template(source, {}, 2).render([Turn("user", "Draft a lease")], DAY)


def test_a_template_may_compare_every_message_with_every_other():
    source = "{% for a in messages %}{% for b in messages %}{% endfor %}{{ loop.revindex0 * 2 }},{% endfor %}"
    assert Template(source, {}, 2).render([Turn("user", "a")] * 1000, DAY).endswith("4,2,0,")


def test_blocks_and_filters_render_as_they_do_without_the_bounds():
    source = (
        "{% filter upper|trim %} {{ messages[0].role ~ 1 }} {% endfilter %}{% set a|title %}b c{% endset %}"
        "{% macro m() %}<{{ caller() }}>{% endmacro %}{% call m() %}{{ a + '%d' % 7 }}{% endcall %}"
        "{{ messages|map(attribute='content')|join }}{{ absent|default('!') }}{{ (absent|d(0)) + 1 }}"
    )
    assert Template(source, {}, 2).render([Turn("user", "d")], DAY) == "USER1<B C7>d!1"


def test_a_long_sum_that_an_earlier_release_stored_still_renders():
    source = "{{ " + " + ".join(["eos_token"] * 190) + " }}"
    assert Template(source, {"eos_token": "."}, 2).render([Turn("user", "a")], DAY) == "." * 190


@pytest.mark.parametrize(
    "source",
    [
        "{{ a" + " + a" * 210 + " }}",
        "{{ a" + "|trim" * 110 + " }}",
        "{{ " + "(" * 1000 + "a" + ")" * 1000 + " }}",
        "{% for a in messages %}" * 30 + "{% endfor %}" * 30,
        "{% if a %}" * 110 + "{% endif %}" * 110,
        "{% break %}",
        "{{ {[1]: 2}[0] }}",
    ],
    ids=["sum", "filters", "brackets", "loops", "conditions", "stray break", "bad constant"],
)
def test_a_template_that_python_cannot_compile_is_refused(source):
    with pytest.raises(ValueError, match="the chat template does not compile"):
        Template(source, {}, 2)
