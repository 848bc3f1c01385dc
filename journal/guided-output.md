# Guided output

**Problem.** Review is work for programs, and programs need a typed object. All 13 ways of asking for one, in six common libraries, got a 400.
By prompting alone, three tuned adapters of SmolLM2-135M gave JSON with the right keys 0 times in 12, a bare label 0 times in 200, and a forbidden "shall" 15 times in 20.
