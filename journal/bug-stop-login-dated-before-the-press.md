# Her own login is refused if it seems older than her press (open)

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** She was refused on every try in three cases: `auth_time`'s clock was 20 s behind `iat`'s; the provider had no form and took 6 s to issue the token;
and she logged in at the portal of a provider that does not ask, and then pressed. The last release admits her in each.

**Cause.** Since the third fix in [the unfinished sign-in](bug-leak-new-unfinished-sign-in.md), no try accepts a login that seems over 2 s older than its press.

**Not fixed.** No fix was tried. More slack would admit her, but a colleague would get the same time after her sign-out.

**Test.** `test_her_own_login_admits_her_though_it_is_dated_before_her_press` is expected to fail.
