"""The back end for Hugging Face Transformers causal models on CPU.

Transformers supplies the architecture and the weights. Every operation whose last bit could depend
on the batch or the processor is replaced by one with a fixed order of arithmetic.
"""
