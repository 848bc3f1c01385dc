# One long masked span swelled a text, and its export the gateway

**Found by** a new tester of the clients, a model.

**How it showed.** A span of 64,000 characters had one placeholder. The models repeated it, 2,500 tokens read as 32 million characters, and one export passed 2 GiB.

**Cause.** Nothing bounded what a placeholder stands for.

**Fix.** A span of over 1,000 characters gets several placeholders.

**Test.** `test_no_placeholder_stands_for_more_than_a_thousand_characters` in `tests/gateway/masking/test_hiding.py`, which failed without the fix.

**Cost.** Sessions that are already stored keep their placeholders.

**Tried and dropped.** Nothing else was tried.
