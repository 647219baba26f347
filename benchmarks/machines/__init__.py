"""Runs the main job, questions and faults on many machines, and says where the time went."""
