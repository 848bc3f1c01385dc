# A provider's button that reloads its page cannot return her (open)

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** The provider's page waited for her phone, and its Done button reloaded it, 15 s after her login. Every try was refused. The last release admits her.

**Cause.** A script's reload just after a click reaches the gateway as a press of Reload does. So it gets 10 s, even on a second try.

**Tried and undone.** Giving a reload the second try's five minutes admitted her. It also admitted a colleague who reloaded a tab that she had left, or pressed Enter in its address bar: two cases of `test_whoever_finds_an_unfinished_sign_in_cannot_finish_it` failed. The leak is worse.

**Test.** The 60 s case of `test_a_providers_form_may_reload_itself_when_she_submits_it` is expected to fail.
