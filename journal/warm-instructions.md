# Instructions start warm

On a roster with a chat template, the page's usual request is an instruction, and publishing a precedent did nothing for it. There were three causes.
The servers held the text only as a plain prompt, while a chat starts with the template. "Instruct" put the lawyer's words before the precedent, so even her own
earlier reading was no use after she changed them. And masking spared published lines only in the first message, while "revise" has the precedent in the second.

The precedent now comes first, and a coordinator publishes it in each layout, as far as the token at which two different instructions part. That needs no knowledge of any template.
The text comes from the store and never from a session, so its warmth says nothing of who used it. The name of each copy holds a fingerprint of the template's opening,
so a template that writes the date has its copies replaced each day.

Two firms ran SmolLM2-135M-Instruct, with precedents of twelve paragraphs of Common Paper's agreements, and a new user for each published case. The times are single runs on a busy machine, to the end of a one-token draft.

| Prompt tokens reused | 5b9b6e0 | 91b74b8 |
| --- | --- | --- |
| Instruct, published precedent | 0 of 1,198 (4.6 s) | 1,189 of 1,199 (0.5 s) |
| The same, masked | 0 of 1,204 (5.5 s) | 1,189 of 1,205 (1.3 s) |
| Revise, published precedent | 0 of 1,219 (4.5 s) | 1,199 of 1,219 (0.4 s) |
| The same, masked | 0 of 1,225 (4.0 s) | 1,199 of 1,229 (0.5 s) |
| A second instruction on her own precedent | 0 of 1,059 (3.0 s) | 1,048 of 1,060 (0.5 s) |

The last row is the gain of the new order by itself. The rows for "revise" are that of publishing by itself, since its layout did not change.

The price is three copies of each precedent in a chat roster's caches. Giving "revise" the start of "instruct" would make that two, but the redline of every stored draft is drawn against
the assistant's earlier message, so we did not build it. We did not measure whether the models write better or worse with the precedent first.

A wrong guess: when the detector hid "Follow" as a party, we kept the layout's own words from it. It then hid the lawyer's first word instead. The precedent had been cut off
at a lone heading, "Notice", and the detector took the start of the next line for a name. We undid that change.
