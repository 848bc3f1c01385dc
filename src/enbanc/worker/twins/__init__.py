"""Hands a model's state between a firm's servers, so that the firm reads each text once."""
