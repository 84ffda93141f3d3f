package org.lossmeter.oracle.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/** Feeds the checks histories in which one client sends 400 writes/s from time 0. */
class EvidenceChecksTest {
  private static final int WRITES_PER_INTERVAL = 100;
  private static final Set<String> FIRST_NODE = Set.of("database-1");

  private static final JsonNode MISSING = OracleJson.MAPPER.missingNode();
  private static final RecordedRound ONLY_ROUND =
      new RecordedRound(1, MISSING, MISSING, MISSING, Map.of(), new IdentitySet(), null, List.of());

  private final CheckReport report = new CheckReport("zero_loss", List.of());

  @ParameterizedTest
  @CsvSource({"10000, 0", "9000, 1", "2000, 1"})
  void requiresAcksUntilTheFault(int lastAckMillis, int violationCount) throws IOException {
    JsonNode settings = parseJson("{'load': {'rate': 400}, 'fault': {'at': '10s'}}");
    WireHistory wire = new WireHistory(List.of(createAcks("database-1", 0, lastAckMillis)));

    LoadCheck.checkLoad(
        settings,
        wire,
        FaultStart.locateFault(settings, wire, ONLY_ROUND, 0).orElseThrow(),
        report);

    assertThat(report.listMessages())
        .hasSize(violationCount)
        .allMatch(message -> message.startsWith("zero_loss without load"));
  }

  @ParameterizedTest
  @CsvSource({"database-2, true, 0", "database-1, true, 1", "database-1, false, 0"})
  void acceptsARecoveryOnlyIfTheFaultAllowsIt(
      String laterPrimary, boolean requiresFailover, int violationCount) throws IOException {
    WireHistory wire =
        new WireHistory(
            List.of(createAcks("database-1", 0, 1000), createAcks(laterPrimary, 3000, 4000)));

    FailoverCheck.checkFailover(
        parseJson("{'fault': {'requires_failover': " + requiresFailover + "}}"),
        wire,
        new FaultStart(0, 0, 1000, "database-1"),
        wire.sent,
        report);

    assertThat(report.violations()).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"0.3, 7000, 0", "0, 7000, 1", "0.3, 5500, 1", "0.3, 2000, 1"})
  void excludesADeliberateStallOnlyUntilTheReconnectIsDue(
      double timeoutShare, int stallMillis, int violationCount) throws IOException {
    JsonNode settings =
        parseJson(
            """
        {'load': {'rate': 400, 'clients': 1, 'timeout': '500ms'}, 'fault': {'at': '10s'},
          'conditions': {'timeout_share': %s}}
        """
                .formatted(timeoutShare));
    ConnectionRecord stalled =
        new ConnectionRecord(
            "database-1",
            "worker-1",
            List.of(),
            List.of(new WriteRange(1, 9000, 9000, stallMillis, Reply.NONE, 0)));
    WireHistory wire = new WireHistory(List.of(createAcks("database-1", 0, stallMillis), stalled));

    LoadCheck.checkLoad(
        settings,
        wire,
        FaultStart.locateFault(settings, wire, ONLY_ROUND, 0).orElseThrow(),
        report);

    assertThat(report.violations()).hasSize(violationCount);
  }

  @Test
  void detectsAPromotionAfterTheVerdict() {
    FailoverCheck.checkPrimaries(
        new ClusterObservation(
            true, FIRST_NODE, Set.of("database-1", "database-2"), null, List.of()),
        report);

    assertThat(report.listMessages())
        .anyMatch(message -> message.startsWith("zero_loss without a settled single primary"))
        .anyMatch(message -> message.startsWith("zero_loss before the cluster settled"));
  }

  @ParameterizedTest
  @CsvSource({"3500, under_load, 1", "3500, unread_primary, 0", "2500, under_load, 0"})
  void detectsALossThatAFailbackHides(long dumpStartMillis, String reason, int violationCount) {
    WireHistory wire =
        new WireHistory(
            List.of(createAcks("database-1", 0, 1000), createAcks("database-2", 3000, 4000)));
    WritablePeriod period =
        createPromotion(new WritablePeriod.Dump(dumpStartMillis, 3600, createIdentities(1, 399)));
    CheckReport failback = new CheckReport("inconclusive", List.of(reason));

    FailoverCheck.checkIntermediatePrimaries(
        List.of(period), new PrimaryLosses(List.of(period), wire), wire.acknowledged, failback);

    assertThat(failback.listMessages())
        .hasSize(violationCount)
        .allMatch(message -> message.endsWith("1 identities, including 1:400"));
  }

  @ParameterizedTest
  @CsvSource({"-149, 0", "-148, 1"})
  void recomputesOffsetsFromTheMarkers(int firstOffset, int violationCount) throws IOException {
    JsonNode result =
        parseJson(
            """
        {'loss_windows': [{'client_id': 1, 'lost': 151, 'before': 1000, 'after': 1002, 'resolution': 2,
          'ranges': [{'first_sequence': 851, 'last_sequence': 1001, 'first_offset': %d, 'last_offset': 1}]}]}
        """
                .formatted(firstOffset));

    LossWindowCheck.checkWindows(
        List.of(result.at("/loss_windows/0")),
        createIdentities(851, 1001),
        Map.of(1, new Marker(1000L, 1002L)),
        report);

    assertThat(report.violations()).hasSize(violationCount);
  }

  @Test
  void detectsMarkersThatMissTheFaultByOneWrite() {
    IdentitySet sent = new IdentitySet();
    IntStream.rangeClosed(1, 4).forEach(clientId -> sent.addRange(clientId, 1, 20));

    new FaultObservation(
            Map.of(1, 10L, 2, 10L, 3, 10L, 4, 10L), Map.of(1, 12L, 2, 12L, 3, 12L, 4, 12L), 0)
        .checkMarkers(
            Map.of(
                1,
                new Marker(12L, 20L),
                2,
                new Marker(13L, 20L),
                3,
                new Marker(5L, 9L),
                4,
                new Marker(5L, 10L)),
            sent,
            report);

    assertThat(report.listMessages())
        .containsExactly(
            "before marker follows the fault: 1 identities, including 2:13",
            "after marker precedes the fault: 1 identities, including 3:9");
  }

  @Test
  void keepsAWriteMissingThatARejoinBringsBack() {
    WireHistory wire =
        new WireHistory(
            List.of(createAcks("database-1", 0, 1000), createAcks("database-2", 3000, 4000)));
    WritablePeriod period =
        createPromotion(
            new WritablePeriod.Dump(3100, 3200, createIdentities(1, 399)),
            new WritablePeriod.Dump(4500, 4600, wire.sent));
    RecordedRead read =
        new RecordedRead("database-2", 3750, 100, wire.sent, wire.sent, new IdentitySet());

    IdentitySet missing = new ReadCheck(List.of(period), wire).findMissingWrites(read);

    assertThat(missing.getSequences(1).stream()).containsExactly(400);
  }

  @ParameterizedTest
  @CsvSource({
    "unread_primary, 660, 900, ",
    "unread_primary, 660, 307, true loss outside the bounds",
    "unread_primary, 660, 1001, wrong count",
    "under_load, 307, 900, wrong count"
  })
  void requiresTheBoundsToHoldTheLossOfAnUnreadPrimary(
      String reason, long trueLoss, long upper, @Nullable String violation) throws IOException {
    CheckReport loss = new CheckReport("loss", List.of(reason));

    BoundsCheck.checkBounds(
        parseJson("{'loss_bounds': {'lower': 307, 'upper': " + upper + "}}"),
        trueLoss,
        307,
        1000,
        loss);

    assertThat(loss.listMessages())
        .hasSize(violation == null ? 0 : 1)
        .allMatch(message -> message.startsWith(String.valueOf(violation)));
  }

  @ParameterizedTest
  @CsvSource({"database-2, 1", "database-1, 0"})
  void requiresOnlyItsOwnAcksOfAPrimaryThatReturns(String earlierPrimary, long lostCount) {
    WireHistory wire =
        new WireHistory(
            List.of(createAcks(earlierPrimary, 0, 1000), createAcks("database-2", 3000, 4000)));
    WritablePeriod.Dump dump = new WritablePeriod.Dump(3100, 3200, createIdentities(1, 399));
    WritablePeriod period =
        new WritablePeriod("database-2", false, 2000, 2100, 5000, List.of(dump));

    PrimaryLosses losses = new PrimaryLosses(List.of(period), wire);

    assertThat(losses.findLoss(0, 2100).countIdentities()).isEqualTo(lostCount);
    assertThat(losses.findLoss(2100, Long.MAX_VALUE).isEmpty()).isTrue();
  }

  @Test
  void requiresOfAPrimaryThatReturnsTheAcksFromBeforeItsPromotion() {
    WireHistory wire =
        new WireHistory(
            List.of(
                createAcks("database-1", 0, 1000),
                createAcks("database-2", 3000, 4000),
                createAcks("database-3", 5000, 6000),
                createAcks("database-2", 7000, 8000)));
    WritablePeriod.Dump dump = new WritablePeriod.Dump(7100, 7200, new IdentitySet());
    WritablePeriod restart =
        new WritablePeriod("database-2", false, 6900, 6950, 8000, List.of(dump));

    PrimaryLosses losses = new PrimaryLosses(List.of(createPromotion(), restart), wire);

    assertThat(losses.findLoss(0, Long.MAX_VALUE).countIdentities()).isEqualTo(800);
  }

  /** The kill, the empty restart and the cut lie within one interval of the tap's clock. */
  @Test
  void matchesAReadWithTheRestartThatAcknowledgedItsWrites() {
    WireHistory wire =
        new WireHistory(
            List.of(createAcks("database-2", 3000, 5000), createAcks("database-2", 5150, 5250)));
    WritablePeriod killed = createPromotion(new WritablePeriod.Dump(3100, 3200, wire.sent));
    WritablePeriod.Dump dump = new WritablePeriod.Dump(5300, 5310, createIdentities(2001, 2100));
    WritablePeriod restart =
        new WritablePeriod("database-2", false, 5050, 5100, 6000, List.of(dump));
    RecordedRead read =
        new RecordedRead("database-2", 5000, 100, wire.sent, wire.sent, new IdentitySet());

    IdentitySet missing = new ReadCheck(List.of(killed, restart), wire).findMissingWrites(read);

    assertThat(missing.countIdentities()).isEqualTo(800);
  }

  @Test
  void detectsADowntimeThatOmitsTheSecondOutage() throws IOException {
    WireHistory wire =
        new WireHistory(
            List.of(
                createAcks("database-1", 0, 1000),
                createAcks("database-2", 3000, 4000),
                createAcks("database-3", 5000, 6000)));

    new DowntimeMeter(wire, 1000, 6000).recordErrors(2000, parseJson("2000"), report);

    assertThat(report.figures())
        .containsEntry("max_downtime_error_millis", 0L)
        .containsEntry("max_total_downtime_error_per_gap_millis", 500L);
  }

  /** The round lost the writes 101 to 200, and an unread primary lacked 300. */
  @ParameterizedTest
  @CsvSource({
    "101, 100, 300, ",
    "100, 100, 300, published as lost",
    "101, 101, 300, published lower bound",
    "101, 99, 300, published bounds",
    "101, 100, 299, published bounds"
  })
  void comparesRunningFindingsWithTheTrueLoss(
      long firstSequence, long lower, long upper, @Nullable String violation) throws IOException {
    FindingsCheck findings =
        new FindingsCheck(
            List.of(
                parseJson(
                    """
        {'number': 2, 'finished': true, 'revision': 1, 'loss_bounds': {'lower': %d, 'upper': %d},
          'lost_writes': [{'client_id': 1, 'first_sequence': %d, 'last_sequence': 150}]}
        """
                        .formatted(lower, upper, firstSequence))));

    findings.checkLostWrites(2, createIdentities(101, 200), report);
    findings.checkFinishedRound(2, createIdentities(101, 200), createIdentities(1, 300), report);

    assertThat(report.listMessages())
        .hasSize(violation == null ? 0 : 1)
        .allMatch(message -> message.startsWith(String.valueOf(violation)));
  }

  private static WritablePeriod createPromotion(WritablePeriod.Dump... dumps) {
    return new WritablePeriod("database-2", true, 2000, 2100, 5000, List.of(dumps));
  }

  private static ConnectionRecord createAcks(String node, long startMillis, long endMillis) {
    long resolution = ConnectionRecord.TIME_RESOLUTION_MILLIS;
    return new ConnectionRecord(
        node,
        "worker-1",
        List.of(new AckPeriod(startMillis, endMillis)),
        LongStream.range(startMillis / resolution, endMillis / resolution)
            .mapToObj(
                index ->
                    new WriteRange(
                        1,
                        index * WRITES_PER_INTERVAL + 1,
                        (index + 1) * WRITES_PER_INTERVAL,
                        index * resolution,
                        Reply.ACK,
                        0))
            .toList());
  }

  private static IdentitySet createIdentities(long firstSequence, long lastSequence) {
    IdentitySet identities = new IdentitySet();
    identities.addRange(1, firstSequence, lastSequence);
    return identities;
  }

  private static JsonNode parseJson(String singleQuoted) throws IOException {
    return OracleJson.MAPPER.readTree(singleQuoted.replace('\'', '"'));
  }
}
