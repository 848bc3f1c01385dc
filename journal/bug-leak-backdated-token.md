# A backdated token lets a colleague in (open)

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** The provider ignored `prompt=login`, and dated `iat` 300 s early but `auth_time` truly. She signed out, and 40 s later a colleague pressed the button and was signed in as her. The last release does the same.

**Cause.** `_require_login` takes `iat` less `auth_time` for the login's age, so an early `iat` makes an old login look new.

**Not fixed.** No fix was tried. Refusing an `auth_time` that is later than `iat` would catch only part, and would refuse her own login too. Counting from the gateway's clock would refuse everybody whose provider's clock is behind.

**Test.** The backdated case of `test_a_login_from_before_the_sign_out_is_refused` is expected to fail.
