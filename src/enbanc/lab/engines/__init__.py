"""Times the Transformers back end beside the usual engines. Run `python -m enbanc.lab.engines --help`."""
