"""A small drafter that is distilled from the blend's own text."""
