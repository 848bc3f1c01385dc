# LEAK-25: `train` and `quantize` opened a guarded folder

**Found** by a model that tested firms' models. An empty `--out` of mode 700 became 755, and an adapter of mode 600 became readable.

**Cause.** A fresh folder was renamed over the guarded one, and the adapter was copied without its mode.

**Fix.** Before the rename, the fresh folder takes the other's owner, group and access lists, and the rights that both modes give. If it cannot, the command fails. `quantize` makes its folders and copies with the originals' modes.

**Tests.** `test_a_guarded_folder_stays_so_when_a_model_is_written_to_it` and `test_a_quantized_adapter_is_as_guarded_as_the_original`.
