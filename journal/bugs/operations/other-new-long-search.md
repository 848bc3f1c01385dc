# A long search in Chinese got an error that was not JSON

**Found by** the clients tester, a model, as a lead.

**How it showed.** A search of 950 CJK characters got a 400 in plain text, though 1,000 characters are allowed.

**Cause.** Such a character takes 9 or 12 bytes in a URL, and aiohttp's parser stops at 8,190.

**Fix.** The gateway takes URLs of up to 16 KiB. So does `deploy/nginx.conf`; without that, `test_nginx_passes_the_longest_search` failed with 414.

**Test.** `test_the_longest_search_is_answered_in_any_script`, which failed without the fix.

**Cost.** A request's first line can hold 8 KiB more.

**Tried and failed.** Nothing.
