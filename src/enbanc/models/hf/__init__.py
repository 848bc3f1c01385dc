"""The back end for Hugging Face Transformers causal models on CPU.

Transformers supplies the architecture and the weights, and runs once, when the model loads:

    trace.py, operations.py   record what the network does to one token, as a graph (graph.py)
    hooks.py, rotary.py       stand in for its masks, attention, experts and choice of frequencies
    program.py                orders the graph into stages, and gives each value its memory
    machine.py                runs the stages for a pass's tokens on several threads

Every operation has one fixed order of arithmetic, so no bit depends on the batch, threads or processor.
"""
