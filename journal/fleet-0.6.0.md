# The full fleet with 0.6.0

## Questions

1. How long does the main job take at 150,000 nodes, after this round's changes?
2. Does that fleet return after a restart of all nodes under load, and when?

[A tenth](tenth-0.6.0.md) cannot answer these. The admissions grow with the peers, and the directory's traffic with their square. A tenth runs the same schedule first, to check the scripts and the small segments.
