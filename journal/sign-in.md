# Single sign-on among rivals

3,000 keys went out from a spreadsheet, and the admin key could issue one more for anybody and read her drafts unseen.

## Choices

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| What a sign-in gives | A cookie, which needs defences against forged requests on every route | An ordinary key that expires. Streams, revocation and the page's sign-out work unchanged |
| Where a sign-in waits between its steps | A table, which anybody could fill; or a signed cookie, which needs a secret shared by the gateways | In the tab. The code challenge and the nonce are hashes of one verifier |
| Where providers live | The store, set by the admin key, whose holder could then name her own provider and become anybody | A file of the gateway's |
| The library | Authlib's web clients, which bring a second HTTP stack and keep state in a framework's session | Authlib's claim checks and joserfc's signatures, over aiohttp |
| The provider in tests | A mock, which would repeat our own misreadings | oidc-provider from npm |

## One redirect address for each firm

With one address for all, a dishonest firm's provider could forward its lawyer's browser to a rival's provider, where she may also have an
account. The code would come back, and the page would send it, with the verifier, to the dishonest one. PKCE does not help, since the verifier
goes along. The `iss` parameter would, but not every provider sends it. So the firm is in the redirect's path, and the page compares it.

## Keys that make keys

If any key could make another, a leaked one would outlive its revocation, and a lawyer who had left could renew hers for ever.
So a key that she made makes none.

## The next person at the computer

5b9b6e0 asked for a fresh login only while nobody was signed in. So Jo signed out, Bob signed in with a key, and a new tab opened Jo's
drafts. The fact that matters is about the provider's cookie, not about the page, so the browser now keeps it apart: which firm may
skip the login, and when that last ended.

| How to tell that a login was fresh | Verdict |
| --- | --- |
| Trust `prompt=login` | Google is reported to ignore it |
| `auth_time` is after the page left for the provider | Locks out a lawyer who does as she is told, and logs in at such a provider first |
| `auth_time` differs from the last sign-in's | Jo may have logged in again for another application before she left |
| `iat - auth_time` is within the time since the sign-out | Chosen. Each difference is taken on one clock |

Refusing every token with no `auth_time` would be safest, and would lock that browser out for good. She gets a warning and a second try.

To revoke after an offline sign-out, the browser could keep the key, which is what signing out must erase. It keeps the key's id
instead, and a route with no key revokes a sign-in by its id. That also reaches the keys of tabs that were closed.

## Left open

Nothing tells the gateway that a provider has closed an account, so keys work until they expire or the operator revokes them.
A user whom the operator made cannot move her history to a sign-in: linking by email is what a user must never be.
