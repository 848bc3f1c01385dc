"""Guided output: compiles what a request asks for to an automaton, and finds the tokens that it allows."""
