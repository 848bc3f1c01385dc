# LEAK-51: another seed for an unmasked draft ignored a later Hide

**Found by** a model that compared the page's code with the manual's rules for masking.

**How it showed.** She made an unmasked draft in a matter, later hid one of its words there, and chose "Try another seed" on it. The firms got the word again, with no preview.

**Cause.** The page sent `mask: false`, though she had not chosen that for this request.

**Fix.** It leaves `mask` out, so the gateway masks if the matter or the parent hides anything.

**Test.** `test_another_seed_for_an_unmasked_draft_obeys_a_later_hide`, in Chromium.

**Cost.** To send such a draft unmasked again, she must use the form.
