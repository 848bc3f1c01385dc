"""All that can change a token: what the firms are asked, which answers count, and what they prove.

Nothing here chooses what to draft or when to send, and nothing that does can change a token.
"""
