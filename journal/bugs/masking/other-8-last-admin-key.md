# OTHER-8: two revocations at once removed the last admin key

It shares its cause and fix with LEAK-2, where its test is named: [keys were checked and written in two steps](../api/leak-2-key-outlives-revocation.md).
