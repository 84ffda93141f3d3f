package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.campaign.StaleCopyCheck;
import org.lossmeter.report.Verification;

/** The checks that precede the use of a campaign's directory. Each returns one line per problem. */
final class SnapshotChecks {
  private SnapshotChecks() {}

  /** Checks the published results against the recordings. */
  static List<String> verifyResults(Path directory, CampaignSnapshot snapshot) throws IOException {
    Verification verification =
        snapshot.running()
            ? Verification.verifyRunningCampaign(directory, snapshot.published(), snapshot.result())
            : Verification.verifyWithCache(directory, snapshot.published(), snapshot.result());
    return verification.problems();
  }

  /** Checks that {@code directory} alone has all the evidence that this machine knows of. */
  static List<String> listMissingEvidence(Path directory, CampaignSnapshot snapshot)
      throws IOException {
    List<String> problems = new ArrayList<>(snapshot.problems());
    problems.addAll(StaleCopyCheck.listProblems(List.of(directory), snapshot.result().trials()));
    problems.addAll(StaleCopyCheck.listOmittedFollowUps(snapshot.result()));
    return problems;
  }
}
