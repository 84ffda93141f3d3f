import random
import tempfile
import unittest
from pathlib import Path

from build import ROOT_DIRECTORY, apply_patch, find_patches
from correlation import estimate_correlation
from measure import PRESETS, is_needed, plan_trials
from summarize import Cost, compute_detection_cost


def create_record(batch, index, core_seconds, lost):
    return {"batch": batch, "index": index, "core_seconds": core_seconds, "lost": lost}


class DetectionTest(unittest.TestCase):
    def test_every_patch_changes_the_current_sources(self):
        patches = find_patches()
        self.assertGreaterEqual(len(patches), 12)
        for name, patch in patches.items():
            with self.subTest(name), tempfile.TemporaryDirectory() as directory:
                sources = apply_patch(patch, Path(directory))
                self.assertTrue(sources)
                for source in sources:
                    original = ROOT_DIRECTORY / source.relative_to(directory)
                    self.assertNotEqual(source.read_text(), original.read_text())

    def test_cap_is_rounded_up_to_batches_of_every_preset(self):
        trials = list(plan_trials(["control"], {"rounds": 121, "single": 0}, seed=1))
        self.assertCountEqual(
            [(trial.batch, trial.fault) for trial in trials], [(batch, fault) for batch in (0, 1) for fault in PRESETS]
        )

    def test_loss_skips_only_later_batches_of_its_bug_and_schedule(self):
        trials = list(plan_trials(["first", "second"], {"rounds": 240, "single": 24}, seed=1))
        records = [trials[0]._asdict() | {"finding": "lost 3 writes"}]
        skipped = [trial[:3] for trial in trials if not is_needed(trial, records)]
        self.assertEqual(skipped, [("first", "rounds", 0)] + [("first", "rounds", 1)] * len(PRESETS))

    def test_cost_interleaves_the_rounds_of_a_batch(self):
        records = [create_record(1, 1, 30, [0, 7, 0]), create_record(1, 0, 3, [0, 0, 9]), create_record(0, 0, 100, [0])]
        self.assertEqual(compute_detection_cost(records), Cost(True, 5, 122))

    def test_trial_without_counts_adds_time_and_no_failover(self):
        records = [create_record(0, 0, 20, []), create_record(0, 1, 8, [0, 0])]
        self.assertEqual(compute_detection_cost(records), Cost(False, 2, 28))

    def test_estimate_finds_the_correlation_of_beta_binomial_trials(self):
        generator = random.Random(1)
        for expected in (0.001, 0.2):
            size = 1 / expected - 1
            groups = []
            for mean in (0.1, 0.6):
                rates = [generator.betavariate(mean * size, (1 - mean) * size) for _ in range(500)]
                groups.append([(sum(generator.random() < rate for _ in range(26)), 26) for rate in rates])
            self.assertAlmostEqual(estimate_correlation(groups), expected, delta=0.02)
