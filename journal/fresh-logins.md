# The gateway demands a fresh login, and spends it

## The problem

At e57d2b1 the page decided whether a return from the provider was hers. It used seven time constants, a service worker's stamp, two `Sec-Fetch` headers and
a "second try", all from [three rounds of patches](bugs/sign-in/leak-new-unfinished-sign-in.md). Three known issues were leaks, and two locked her out.

All of it was advice. The page added `prompt=login`, and `max_age` was the caller's to choose or leave out. With oidc-provider and her cookie, a caller who dropped both
got a second key and saw no form (`test_taking_the_demand_out_of_the_address_does_not_reuse_her_login`).

## What nobody can tell apart

In each row the gateway and the page get the same requests, with the same headers, token and times. A rule that refuses the left refuses the right.

| A colleague | She herself | At e57d2b1 |
| --- | --- | --- |
| Reloads the provider's page, which she left 60 s after her password | Approves on her phone 60 s after her password, and the provider's page reloads itself | She was refused, and on a second try he was admitted, unless a press caused the reload: then both were refused |
| Presses the button 20 s after her login for another application, at a provider that does not ask | Logs in at that provider's portal, and presses the button 20 s later | Both were refused, so such a firm could not sign in |
| Finishes a return that waited 9 s for the network | Waits 9 s for the network | Both were admitted |
| Uses her cookie at a provider that does not ask, and omits `auth_time` or sets it to the present | Logs in there | Both were admitted, given `always_asks` or that false time |

The difference is who sits at the keyboard, which only the provider's form can see. What a gateway can know is how old a login is, and whether it has been used.

## The rule

The gateway writes `prompt=login&max_age=0` itself. It admits a login of at most 120 s, once. The page no longer times a return.

| Question | Rejected | Chosen |
| --- | --- | --- |
| By which clock is the age? | `iat - auth_time` needs no agreement of clocks. But Azure AD is reported to backdate `iat` by 300 s (issue 264 of openid/AppAuth-iOS), which makes a login of 300 to 420 s look new. That was one of the leaks | The gateway's. Clocks must agree within the same two minutes, as `exp` already asks |
| Where is a login spent? | A column of `users`, or a table. Either needs a migration, and a ticket so that a write repeated after a failover does not refuse itself | In the key. It expires 12 hours after the login, and must expire later than her other sign-ins. That is one guard in the write that makes the key, and a revoked key stays until it expires |
| How long? | 10 s, as a first try had. It made slow providers log her in twice | 120 s, which is a guess at a slow second factor and was not measured. A firm can have 10 to 900 |
| A provider with no `auth_time` | Refusing it always: its lawyers could never reach their drafts again | `always_asks` stays, and is off |

**The cost.** An unfinished first try is open for 120 s, where the page allowed 10 to 30. A second try had 300 s, and a direct caller had no limit.
A provider that dates logins in whole seconds gives one user one sign-in a second.

## A key in another tab's form

A tab took the browser's mark, which a sign-out removes, only once it was signed in. So a key that was pasted into a form, or was being checked, outlived the sign-out.
A tab now takes the mark at the first touch of its form. That also ends a sign-in that is at the provider, which had a second mark of its own.

## Reloads

A reload must keep the key, and a reopened tab must not. Real keystrokes under Xvfb, on a page that only reported what it saw:

| Action | Chromium 156 | Firefox 153.9 |
| --- | --- | --- |
| F5, or a forced reload | `reload` | `reload` |
| Enter in the address bar | `navigate` | `navigate` |
| Close the tab, and reopen it | `back_forward`, with its storage | The same |
| `pageswap`, which would tell the old page of a reload | Yes | No |

| Rule | Verdict |
| --- | --- |
| The load began before the old page went, by the clock, as at e57d2b1 | After the clock steps back, any later visit can match |
| The navigation's type alone, with no clock and no service worker | A colleague's visit that meets an outage, and then F5, is a `reload` with her key |
| Both | Chosen. A page that the browser keeps for Back also erases the key as it goes |

To get past both, the browser must not have kept her page for Back, a colleague's visit must end on an error page, and the clock must have stepped back so that
it shows the moment of her leaving while he reloads. The page then sees just what it sees in her own reload.

The check is written into the page itself. As a module it had not always run by a second reload on a slow link, which then signed her out.
Firefox still shows its error page for a reload in an outage, as for any site: [holding it back let a colleague in](bugs/page-and-documents/stop-firefox-reload-in-an-outage.md).
