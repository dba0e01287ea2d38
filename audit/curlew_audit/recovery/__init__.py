"""The audit of forced recoveries. Each scenario has a cluster of its own, because it leaves the fault model."""
