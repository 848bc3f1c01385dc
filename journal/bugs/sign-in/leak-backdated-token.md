# A backdated token lets a colleague in (partly fixed)

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** The provider ignored `prompt=login`, and dated `iat` 300 s early but `auth_time` truly. She signed out, and 40 s later a colleague pressed the button and was signed in as her. The last release does the same.

**Cause.** `_require_login` takes `iat` less `auth_time` for the login's age, so an early `iat` makes an old login look new.

**Fix.** An `iat` that precedes `auth_time` must be backdated, so the gateway then counts the age by its own clock. That covers the time for which the old login passed for new, but for its last moments.

**Test.** `test_a_token_that_is_dated_before_its_login_does_not_make_that_look_new` failed without the fix.

**Cost.** If such a provider's clock is also behind the gateway's, her login looks older by that much, and can be refused.

**Still open.** When the login's age is within some seconds of the backdating, `iat` is at or just after `auth_time`, as in an honest token from a provider whose clock is behind. Another tester, a model, showed that if such a provider's clock is ahead, a login passes for new for as long as its lead. The backdated case of `test_a_login_from_before_the_sign_out_is_refused` is expected to fail.

**Considered and not built.** Always counting from the gateway's clock, or from the answer's `Date`, would refuse everybody whose provider backdates both times or has a slow clock.
