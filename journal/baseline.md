# The baseline

The tag `baseline` is commit 43fbcdb, the first version that ran the main job from start to finish. It has catch-up from many
sources, compressed batches, batch verification and group commit. It finds differences by narrowing and ID lists, without sketches.
Its reconciliation protocol and index snapshot differ from later ones, so each version is measured with its own sources.

docs/performance.md has its figures beside the current ones.
