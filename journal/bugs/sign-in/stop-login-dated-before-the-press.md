# Her own login is refused if it seems older than her press (open)

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** She was refused on every try in three cases: `auth_time`'s clock was 20 s behind `iat`'s; the provider had no form and took 6 s to issue the token;
and she logged in at the portal of a provider that does not ask, and then pressed. The last release admits her in each.

**Cause.** Since the third fix in [the unfinished sign-in](leak-new-unfinished-sign-in.md), no try accepts a login that seems over 2 s older than its press.

**Tried and undone.** With 22 s of slack she was admitted. So was a colleague 5 s after her sign-out, and `test_a_provider_that_does_not_ask_admits_only_a_login_made_since` failed. The two tokens differ in nothing that the gateway sees, and the leak is worse.
That run also showed that the expected failure pressed the button again after she was in, so it could never have passed. It now stops at the first success.

**Test.** `test_her_own_login_admits_her_though_it_is_dated_before_her_press` is expected to fail.
