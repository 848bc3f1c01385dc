"""Firms' models and drafters."""
