"""The n-gram back end, which the stand-ins and `enbanc train` use."""
