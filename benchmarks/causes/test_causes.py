import unittest
from subprocess import CompletedProcess

from check_causes import grade_fix

MISSED_LINK = "  fault_missed: step 'link' had no effect\n"
MISSED_KILL = "  fault_missed: step 'kill' had no effect\n"


def grade_output(report, exit_code, output):
    return grade_fix(report, CompletedProcess([], exit_code, output))


class GradeFixTest(unittest.TestCase):
    def test_exempts_only_steps_that_the_losing_trial_missed_too(self):
        self.assertEqual(grade_output(MISSED_LINK, 5, MISSED_LINK), "step without effect")
        self.assertEqual(grade_output("", 5, MISSED_LINK), "not fixed")
        self.assertEqual(grade_output(MISSED_LINK, 5, MISSED_KILL), "not fixed")
        self.assertEqual(grade_output(MISSED_LINK, 5, MISSED_LINK + "  under_load: 50%\n"), "not fixed")

    def test_exempts_only_the_loss_that_the_report_announced(self):
        report = "Loss can remain: relay log dropped\n"
        self.assertEqual(grade_output(report, 3, "Inferred: relay log dropped\n"), "announced loss")
        self.assertEqual(grade_output(report, 3, "Inferred: fallback\n"), "not fixed")
