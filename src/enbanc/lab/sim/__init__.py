"""The real engines and scorers on simulated time, with recorded scores in place of models."""
