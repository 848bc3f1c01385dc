# OTHER-14: the page's smaller faults

**Found by** the page tester, a model.

**How it showed.** Each is a row below.

| Fault | Cause and fix |
| --- | --- |
| A half-typed term and a file's notice were lost on a reload | They were not fields of the form. Now they are |
| Enter in a field started the draft | The browser's implicit submission is prevented |
| Another seed warned of an inherited term | The warning now follows only a start from the form |
| Alternatives from the largest seed were refused after one had started | Seeds wrap to 0, and a partial start shows those that started |
| A zero-width space passed for words | The check ignores invisible characters |
| Revoking the key in use erased text unannounced | The question says so |
| A slow export blocked another draft's | Buttons are freed when a draft opens |
| An offline sign-out ended on the browser's error page | It waits until the page can be fetched |
| A revoked key stayed on show | It is put away when the list has it as revoked |
| A tab with a dead key removed another's new one | Only the refused key is removed |
| A deleted draft stayed "Writing" | The list asks for each open row that its poll lacks |
| Provenance kept its first servers | A growing record is fetched every 2 s |
| A selection in the redline had no record | It is mapped to the clause |
| Two full stops on the status page | One is added only where there is none |
| Old results stood under a new query | They are withdrawn at once, in the list of precedents too |

**Tests.** tests/gateway/page/test_truth.py, test_bad_links.py, test_previews.py and test_instructions.py, and tests/gateway/sign_in/test_leaving.py. The tests of these faults were seen to fail without the fix.

**Cost.** One request every 2 s while a draft on screen grows.
