# LEAK-5: during an outage he typed his key and got her account

**Found by** the page tester, a model.

**How it showed.** With "Stay signed in" and the store away, the sign-in form showed, ignored his key, and later opened as her.

**Cause.** The form was shown from inside the loop that checked the stored key, before anything listened to it.

**Fix.** While a stored key is checked, the page shows whose it is and a Sign out button, and no form. A typed key is cleared from its field when it is sent, since she may give up and leave it there.

**Tests.** `test_an_outage_names_the_account_and_lets_anybody_sign_it_out` in tests/gateway/sign_in/test_leaving.py. The tests of these faults were seen to fail without the fix.

**Cost.** The browser keeps her name beside a key that stays. A key that met an outage must be typed again.
