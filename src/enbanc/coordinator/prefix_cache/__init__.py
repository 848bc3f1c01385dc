"""What the firms' prefix caches keep, and who may reuse it."""
