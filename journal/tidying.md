# A prompt's trailing space

## The problem

"The Licensee shall " continued with "600 Amphitheatre Parkway" over HTTP: 38 of 40 seeds began with a digit, against none without
the space. A word's token carries the space before it, so in the training text a lone space token comes only before a number. The page
and the command line each trimmed prompts, in two languages, and the API and the reference did not.

## Options

| Option | Why not |
| --- | --- |
| Trim the prompt and leave the output alone | A client that prints its own prompt and then the text gets "shall  not". Every OpenAI client does that |
| Token healing: drop the last token, and allow only tokens that start with it | It constrains the first token, so it is a new decoding rule that the proof, the workers and the reference would all need. It also gives other tokens than the prompt without the space |
| Trim the tokens, keep one space in the prompt's text, and drop the output's first space | Chosen, in 34a1fd8 |

The choice is one flag in the session's settings, false for all that were stored before, so those read as they did. Its flaw is an output
that starts with a comma: "shall " and ", at once" leave the space that the lawyer typed. Only healing would cure that.

## Wrong guesses

- **A blank prompt can be refused.** A test of the promises sends a single space, which the release accepts. It stays a space.
- **Normalising is cheap.** CPython sorts a run of combining marks by insertion, so a body of alternating accents would hold the
  interpreter for a time quadratic in its length. Runs of 64 symbols are left as they are.
- **The reference can replay a stored session from its text.** Not once it tidies. Sessions now show `prompt_token_ids`, which are never altered.

## Chat

A reply that the client stripped cannot be told from one that continues a word. "shall" + "not" is common and "indem" + "nify" is not, so
a space goes in unless punctuation binds the two. Looking the reply up among her sessions would be exact, but would make a
prompt depend on her history, and the reference could no longer reproduce it.
