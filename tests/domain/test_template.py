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
        pytest.param(
            "{% set s = messages[0].role %}" + "{% set s = s + s %}" * 24,
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="`+` costs no steps"),
        ),
    ],
)
def test_a_template_that_works_without_writing_is_stopped(source):
    with pytest.raises(ValueError, match="too much work"):
        Template(source, {}, 2).render([Turn("user", "Draft a lease")], DAY)


def test_a_template_may_compare_every_message_with_every_other():
    source = "{% for a in messages %}{% for b in messages %}{% endfor %}{{ loop.revindex0 * 2 }},{% endfor %}"
    assert Template(source, {}, 2).render([Turn("user", "a")] * 1000, DAY).endswith("4,2,0,")
