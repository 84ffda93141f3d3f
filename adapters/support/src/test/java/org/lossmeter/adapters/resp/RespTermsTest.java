package org.lossmeter.adapters.resp;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RespTermsTest {
  private static final String FORMER_ID = "e37dad9cdffc40a12dd68a2e25fec6cbb65fe75e";
  private static final String CLEARED_ID = "0".repeat(40);

  /** A client may connect before the first replica does, and the first poll may follow both. */
  @Test
  void firstReplicaDoesNotChangeTheTerm() {
    String termWithReplica = findTerm(CLEARED_ID, "-1", "1");

    assertEquals(termWithReplica, findTerm(FORMER_ID, "1", "0"));
    assertEquals(termWithReplica, findTerm(FORMER_ID, "481115", "0"));
  }

  @Test
  void promotionAfterReplicationHasItsOwnTerm() {
    assertEquals(FORMER_ID + ":1", findTerm(FORMER_ID, "1", "1"));
    assertEquals(FORMER_ID + ":411083", findTerm(FORMER_ID, "411083", "1"));
  }

  private static String findTerm(String formerId, String offset, String backlogActive) {
    return RespTerms.findOriginTerm(
        Map.of(
            "master_replid2", formerId,
            "second_repl_offset", offset,
            "repl_backlog_active", backlogActive));
  }
}
