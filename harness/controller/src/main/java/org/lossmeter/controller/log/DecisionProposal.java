package org.lossmeter.controller.log;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.Recording;
import org.lossmeter.settings.Role;

/**
 * An entry of the {@link ControllerLog} that the ledger may not have decided. The agents store it
 * in a proposed segment, so that a replacement controller can decide it.
 *
 * @param entry the encoded entry, in Base64
 */
public record DecisionProposal(String key, String entry) {
  private static final String KEY = "key";
  private static final String ENTRY = "entry";

  /** Stores a proposal outside the ledger. The ledger gets it when the result has completed. */
  public interface Store {
    /** For an entry that cannot be a finding. */
    Store NONE = proposal -> Futures.createCompleted();

    CompletableFuture<?> storeProposal(DecisionProposal proposal);
  }

  static DecisionProposal encodeEntry(String key, byte[] entry) {
    return new DecisionProposal(key, Base64.getEncoder().encodeToString(entry));
  }

  /** Returns the proposals among the events of {@code segment}. */
  public static List<DecisionProposal> listProposals(Recording segment) {
    return segment.events().stream()
        .filter(event -> event.kind().equals(EventKinds.DECISION_PROPOSED))
        .map(
            event ->
                new DecisionProposal(
                    Objects.requireNonNull(event.details().get(KEY)),
                    Objects.requireNonNull(event.details().get(ENTRY))))
        .toList();
  }

  public Event toEvent() {
    return new Event(
        Role.CONTROLLER.formatName(1),
        EventKinds.DECISION_PROPOSED,
        "",
        Map.of(KEY, key, ENTRY, entry));
  }

  byte[] decodeEntry() {
    return Base64.getDecoder().decode(entry);
  }
}
