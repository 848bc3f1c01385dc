"""`python -m enbanc` is the `enbanc` command."""

from enbanc.cli.main import main

main()
