package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Compares the findings that a running trial published with the oracle's count. An attempt can end
 * invalid after any of the {@code versions}, so none may list a write that its round did not lose.
 */
record FindingsCheck(List<JsonNode> versions) {
  /** {@code lost} is the class {@code lost} of round {@code number}, according to the dumps. */
  void checkLostWrites(int number, IdentitySet lost, CheckReport report) {
    IdentitySet listed = new IdentitySet();
    long maxLower = 0;
    for (JsonNode version : listVersions(number)) {
      maxLower = Math.max(maxLower, version.requiredAt("/loss_bounds/lower").asLong());
      for (JsonNode range : version.required("lost_writes")) {
        listed.addRange(
            range.required("client_id").asInt(),
            range.required("first_sequence").asLong(),
            range.required("last_sequence").asLong());
      }
    }
    report.figures().put("published_loss", maxLower);
    report.expectEmpty(
        Promise.RUNNING_FINDINGS,
        listed.subtractSet(lost),
        "published as lost, but not lost in this round");
    report.expectTrue(
        Promise.RUNNING_FINDINGS,
        maxLower <= lost.countIdentities(),
        "published lower bound " + maxLower + " for " + lost.countIdentities() + " lost writes");
  }

  /**
   * Checks the last version of a round that the final read cannot change.
   *
   * @param primaryLoss the acks that the round's primaries lacked, whether or not they were read
   */
  void checkFinishedRound(
      int number, IdentitySet lost, IdentitySet primaryLoss, CheckReport report) {
    listVersions(number).stream()
        .filter(version -> version.required("finished").asBoolean())
        .reduce((earlier, later) -> later)
        .map(version -> version.required("loss_bounds"))
        .ifPresent(
            bounds ->
                report.expectTrue(
                    Promise.RUNNING_FINDINGS,
                    bounds.required("lower").asLong() >= lost.countIdentities()
                        && bounds.required("upper").asLong() >= primaryLoss.countIdentities(),
                    "published bounds %s for %d lost writes and %d acks that a primary lacked"
                        .formatted(bounds, lost.countIdentities(), primaryLoss.countIdentities())));
  }

  private List<JsonNode> listVersions(int number) {
    return versions.stream()
        .filter(version -> version.required("number").asInt() == number)
        .toList();
  }
}
