# A colleague could finish her half-done sign-in

**Found by** the clients tester, a model.

**How it showed.** The gateway was down when her provider sent her back, or she left a tab at the provider's form. She signed out in another tab, or left. A colleague reloaded the first tab, or pressed Back, and was in her account.

**Cause.** What a tab notes before it goes to the provider had no end. Any login after that moment counted as hers.

**Fix.** A return that comes by a reload or Back is refused. So is one that began before the browser's last sign-out. The login must be under five minutes old.

**Test.** The three tests that use `depart_and_stay`, in `tests/gateway/sign_in/test_leaving.py`. All four cases failed without the fix.

**Cost.** After an outage at the moment of her return, she starts again.

**Tried and dropped.** Noting the time of the last sign-out left an item in the browser's storage, which two tests forbid. A mark that a sign-out removes needs no clock either.
