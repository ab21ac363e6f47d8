"""A reference model of docs/reference/groups.md, retention.md and namespaces.md, and a random driver for it.

A `Scenario` owns two group names under one prefix. It runs one operation at a time, and compares each answer and each
delivery with the model. Where the manual allows several answers, the model has a lower and an upper bound.
Time is not modeled: an expiry is an operation that lowers the period, waits, and raises the period again.
"""
