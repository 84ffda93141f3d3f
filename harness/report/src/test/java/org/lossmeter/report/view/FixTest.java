package org.lossmeter.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.SettingsLoader;

class FixTest {
  private static final String QUORUM = "failover.require_quorum=true";
  private static final String CLOSE = "load.on_timeout=close";
  private static final List<Diagnosis.Explanation> EXPLANATIONS =
      List.of(
          new Diagnosis.Explanation(
              List.of(
                  LossCause.of(
                      LossMechanism.NO_QUORUM,
                      "",
                      "",
                      "",
                      "failover.manager=builtin",
                      QUORUM,
                      CLOSE)),
              List.of(1),
              5));

  @ParameterizedTest
  @ValueSource(strings = {"sentinel", "sentinel-quorum", "patroni", "command"})
  void keepsTheUsersFailoverTool(String manager) {
    JsonNode settings = recordSettings(3);
    ((ObjectNode) settings.get("failover")).put("manager", manager);

    assertThat(Fix.of(EXPLANATIONS, settings, List.of()).overrides()).containsExactly(CLOSE);
  }

  /** Two nodes have no quorum once the primary is dead, so a trial would refuse its fault. */
  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void omitsASettingThatTheTrialWouldRefuse(int nodeCount, boolean expectedQuorum) {
    List<String> overrides = Fix.of(EXPLANATIONS, recordSettings(nodeCount), List.of()).overrides();

    assertThat(overrides.contains(QUORUM)).isEqualTo(expectedQuorum);
    assertThat(overrides).contains(CLOSE);
  }

  @ParameterizedTest
  @CsvSource({"replication.mode=sync, true", CLOSE + ", false"})
  void dataOnATmpfsPrecedesAFixThatAwaitsAReplica(String override, boolean expectedPrerequisite) {
    Diagnosis.Explanation explanation =
        new Diagnosis.Explanation(
            List.of(LossCause.of(LossMechanism.NO_QUORUM, "", "", "", override)), List.of(1), 5);
    Fix fix =
        Fix.of(
            List.of(explanation),
            recordSettings(3),
            List.of(MissingInput.createForTmpfs("my.cnf, line 2: datadir")));

    String text = new CauseView(explanation).listParagraphs("", fix, "", "the rerun").toString();

    assertThat(text.contains("datadir is on a tmpfs")).isEqualTo(expectedPrerequisite);
    assertThat(text.contains("the rerun")).isEqualTo(!expectedPrerequisite);
  }

  private static JsonNode recordSettings(int nodeCount) {
    return Json.getMapper()
        .valueToTree(
            SettingsLoader.load(
                null, List.of("database.nodes=" + nodeCount, "failover.require_quorum=false"), 2));
  }

  @ParameterizedTest
  @CsvSource({"sentinel, true", "builtin, false"})
  void statesThatAnOmittedSettingLeavesALoss(String manager, boolean expected) {
    JsonNode settings = recordSettings(3);
    ((ObjectNode) settings.get("failover")).put("manager", manager);

    assertThat(
            Fix.of(EXPLANATIONS, settings, List.of())
                .describeSettings()
                .contains("Loss can remain"))
        .isEqualTo(expected);
  }
}
