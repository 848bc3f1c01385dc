"""Legal text from the weighted blend of models that nobody may pool."""
