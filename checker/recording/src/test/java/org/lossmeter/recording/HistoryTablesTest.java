package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;

class HistoryTablesTest {
  private static final AckOrigin FIRST = new AckOrigin("a", "process,1", "");
  private static final AckOrigin SECOND = new AckOrigin("a", "process-2", "7.1");

  private final Outcomes outcomes = new Outcomes();

  @TempDir private Path directory;

  @Test
  void storesOriginsBesideOutcomesWithTheSameColumns() throws IOException {
    outcomes.addAcks(1, 1, 5, FIRST);
    outcomes.addAcks(1, 6, 9, SECOND);

    assertThat(writeAndRead(Observations.NONE).outcomes()).isEqualTo(outcomes);
    assertThat(directory.resolve("outcomes.csv"))
        .hasContent("client_id,first_sequence,last_sequence,outcome,node\n1,1,9,acknowledged,a");
    assertThat(directory.resolve("origins.csv"))
        .hasContent(
            """
            client_id,first_sequence,last_sequence,node,process,term
            1,1,5,a,"process,1",
            1,6,9,a,process-2,7.1""");
  }

  @Test
  void keepsOriginsInSelectionsAndUnions() {
    outcomes.addAcks(1, 1, 5, FIRST);
    outcomes.addAcks(1, 6, 9, SECOND);
    Outcomes union = new Outcomes();
    union.addAll(outcomes.selectWrites(createSet(7, 20)));

    assertThat(union.getAcksByOrigin()).isEqualTo(Map.of(SECOND, createSet(7, 9)));
  }

  @Test
  void rejectsSecondOriginAndOriginWithoutAck() {
    outcomes.addAcks(1, 1, 5, FIRST);
    outcomes.add(1, 6, 6, Outcome.UNANSWERED, "a");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> outcomes.assignOrigins(Map.of(SECOND, createSet(5, 5))));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> outcomes.assignOrigins(Map.of(SECOND, createSet(6, 6))));
  }

  @Test
  void storesSamplesOutsideTrialJson() throws IOException {
    LoadSample load = new LoadSample("worker-1", 9, 109, 5, 4, 1, Map.of("a", 3L), false);
    ProbeSample probe = new ProbeSample("worker-1", "a", 10, 12, ProbeReply.ADMITTED, 1, true);
    RoundSamples samples =
        new RoundSamples(
            109, List.of(load, load), List.of(probe), List.of(), Map.of("lag", 5L), 2_000L);
    Observations observed =
        Observations.NONE.withRounds(
            List.of(RoundObservation.NONE, RoundObservation.NONE.withSamples(samples)));

    assertThat(writeAndRead(observed).trial().observations()).isEqualTo(observed);
    assertThat(directory.resolve("trial.json")).content().doesNotContain("worker-1");
  }

  private Recording writeAndRead(Observations observed) throws IOException {
    TrialRecord trial =
        TrialRecordBuilder.builder()
            .formatVersion(TrialRecord.FORMAT_VERSION)
            .buildVersion("test")
            .attemptId("attempt")
            .labels(Map.of())
            .fault("kill")
            .settings(Json.getMapper().createObjectNode())
            .placement(Map.of())
            .observations(observed)
            .build();
    Recording recording =
        new Recording(trial, List.of(), outcomes, new Markers(), RowScan.empty(), RowScan.empty());
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));
    return RecordingReader.read(directory);
  }

  private static IdentitySet createSet(long first, long last) {
    IdentitySet identities = new IdentitySet();
    identities.add(1, first, last);
    return identities;
  }
}
