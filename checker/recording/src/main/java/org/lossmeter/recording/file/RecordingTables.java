package org.lossmeter.recording.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Codecs for the recording's CSV files. Decoders throw an unchecked exception on malformed input.
 */
public final class RecordingTables {
  private static final CsvTable EVENTS = new CsvTable("source", "kind", "node", "details");
  private static final CsvTable OUTCOMES =
      new CsvTable("client_id", "first_sequence", "last_sequence", "outcome", "node");
  private static final CsvTable ORIGINS =
      new CsvTable("client_id", "first_sequence", "last_sequence", "node", "process", "term");
  private static final CsvTable MARKERS = new CsvTable("client_id", "step", "before", "after");
  private static final CsvTable IDENTITIES =
      new CsvTable("client_id", "first_sequence", "last_sequence");

  private static final CsvTable BALANCES = new CsvTable("account", "balance", "transfer_count");

  private RecordingTables() {}

  public static StreamedContent encodeEvents(List<Event> events) {
    return output ->
        EVENTS.encode(
            events.stream()
                .map(
                    event ->
                        List.of(
                            event.source(),
                            event.kind(),
                            event.node(),
                            new String(Json.toBytes(event.details()), UTF_8))),
            output);
  }

  public static List<Event> decodeEvents(InputStream content) {
    List<Event> events = new ArrayList<>();
    EVENTS.decode(
        content,
        row -> {
          Map<String, String> details = new HashMap<>();
          Json.fromBytes(row.get(3).getBytes(UTF_8), ObjectNode.class)
              .forEachEntry((key, value) -> details.put(key, value.asText()));
          events.add(new Event(row.get(0), row.get(1), row.get(2), details));
        });
    return events;
  }

  public static StreamedContent encodeOutcomes(Outcomes outcomes) {
    return output ->
        OUTCOMES.encode(
            outcomes
                .streamRanges()
                .map(
                    range ->
                        List.of(
                            range.clientId(),
                            range.firstSequence(),
                            range.lastSequence(),
                            range.outcome().getLabel(),
                            range.node())),
            output);
  }

  public static Outcomes decodeOutcomes(InputStream content) {
    Outcomes outcomes = new Outcomes();
    OUTCOMES.decode(
        content,
        row ->
            outcomes.add(
                Integer.parseInt(row.get(0)),
                Long.parseLong(row.get(1)),
                Long.parseLong(row.get(2)),
                Outcome.valueOf(row.get(3).toUpperCase(Locale.ROOT)),
                row.get(4)));
    return outcomes;
  }

  public static StreamedContent encodeOrigins(SortedMap<AckOrigin, IdentitySet> acksByOrigin) {
    return output ->
        ORIGINS.encode(
            acksByOrigin.entrySet().stream()
                .flatMap(acks -> streamOriginRows(acks.getKey(), acks.getValue())),
            output);
  }

  private static Stream<List<?>> streamOriginRows(AckOrigin origin, IdentitySet acks) {
    return acks.streamRanges()
        .map(
            range ->
                List.of(
                    range.clientId(),
                    range.firstSequence(),
                    range.lastSequence(),
                    origin.node(),
                    origin.processIdentity(),
                    origin.term()));
  }

  /** Assigns the origins in {@code content} to the acks of {@code outcomes}, and returns those. */
  public static Outcomes decodeOrigins(InputStream content, Outcomes outcomes) {
    Map<AckOrigin, IdentitySet> acksByOrigin = new HashMap<>();
    ORIGINS.decode(
        content,
        row ->
            acksByOrigin
                .computeIfAbsent(
                    new AckOrigin(row.get(3), row.get(4), row.get(5)), origin -> new IdentitySet())
                .add(
                    Integer.parseInt(row.get(0)),
                    Long.parseLong(row.get(1)),
                    Long.parseLong(row.get(2))));
    outcomes.assignOrigins(acksByOrigin);
    return outcomes;
  }

  public static StreamedContent encodeMarkers(Markers markers) {
    return output ->
        MARKERS.encode(
            markers.listByClient().stream()
                .map(
                    marker ->
                        List.of(marker.clientId(), marker.step(), marker.before(), marker.after())),
            output);
  }

  public static Markers decodeMarkers(InputStream content) {
    Markers markers = new Markers();
    MARKERS.decode(
        content,
        row ->
            markers.addMarker(
                new Marker(
                    Integer.parseInt(row.get(0)),
                    row.get(1),
                    Long.parseLong(row.get(2)),
                    Long.parseLong(row.get(3)))));
    return markers;
  }

  public static StreamedContent encodeIdentities(IdentitySet identities) {
    return output ->
        IDENTITIES.encode(
            identities
                .streamRanges()
                .map(
                    range ->
                        List.of(range.clientId(), range.firstSequence(), range.lastSequence())),
            output);
  }

  public static IdentitySet decodeIdentities(InputStream content) {
    IdentitySet identities = new IdentitySet();
    IDENTITIES.decode(
        content,
        row ->
            identities.add(
                Integer.parseInt(row.get(0)),
                Long.parseLong(row.get(1)),
                Long.parseLong(row.get(2))));
    return identities;
  }

  public static StreamedContent encodeBalances(List<AccountBalance> balances) {
    return output ->
        BALANCES.encode(
            balances.stream()
                .map(row -> List.of(row.account(), row.balance(), row.transferCount())),
            output);
  }

  public static List<AccountBalance> decodeBalances(InputStream content) {
    List<AccountBalance> balances = new ArrayList<>();
    BALANCES.decode(
        content,
        row ->
            balances.add(
                new AccountBalance(
                    Integer.parseInt(row.get(0)),
                    Long.parseLong(row.get(1)),
                    Long.parseLong(row.get(2)))));
    return balances;
  }
}
