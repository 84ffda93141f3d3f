package org.lossmeter.oracle.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Write identities as ranges. Sequence numbers must be below 2^31. Not thread-safe. */
public final class IdentitySet {
  private final Map<Integer, SequenceRanges> sequencesByClient = new HashMap<>();

  /** Adds an inclusive range. Returns false if any of its identities was already a member. */
  public boolean addRange(int clientId, long firstSequence, long lastSequence) {
    SequenceRanges sequences =
        sequencesByClient.computeIfAbsent(clientId, unused -> new SequenceRanges());
    int start = Math.toIntExact(firstSequence);
    int end = Math.toIntExact(lastSequence + 1);
    boolean isNew = !sequences.intersectsRange(start, end);
    sequences.addRange(start, end);
    return isNew;
  }

  /** Returns a copy of one client's sequence numbers. */
  BitSet getSequences(int clientId) {
    return getRanges(clientId).toBitSet();
  }

  /** Returns whether any identity of an inclusive range is a member. */
  boolean intersectsRange(int clientId, long firstSequence, long lastSequence) {
    SequenceRanges sequences = sequencesByClient.get(clientId);
    return sequences != null
        && sequences.intersectsRange((int) firstSequence, (int) lastSequence + 1);
  }

  List<Integer> listClients() {
    return sequencesByClient.entrySet().stream()
        .filter(entry -> entry.getValue().countSequences() > 0)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  public long countIdentities() {
    return sequencesByClient.values().stream().mapToLong(SequenceRanges::countSequences).sum();
  }

  boolean isEmpty() {
    return listClients().isEmpty();
  }

  IdentitySet unionWith(IdentitySet other) {
    return combineSets(other, (inThis, inOther) -> inThis || inOther);
  }

  IdentitySet intersectWith(IdentitySet other) {
    return combineSets(other, (inThis, inOther) -> inThis && inOther);
  }

  IdentitySet subtractSet(IdentitySet other) {
    return combineSets(other, (inThis, inOther) -> inThis && !inOther);
  }

  /** Returns each client's identities up to its highest member. */
  IdentitySet fillPrefixes() {
    IdentitySet prefixes = new IdentitySet();
    listClients()
        .forEach(clientId -> prefixes.addRange(clientId, 0, getSequences(clientId).length() - 1L));
    return prefixes;
  }

  /** Formats a few members as {@code client_id:sequence}. */
  String formatSample() {
    return listClients().stream()
        .limit(5)
        .map(clientId -> clientId + ":" + getSequences(clientId).nextSetBit(0))
        .collect(Collectors.joining(" "));
  }

  private SequenceRanges getRanges(int clientId) {
    return sequencesByClient.getOrDefault(clientId, new SequenceRanges());
  }

  private IdentitySet combineSets(IdentitySet other, SequenceRanges.Operator operator) {
    IdentitySet result = new IdentitySet();
    Set<Integer> clientIds = new HashSet<>(sequencesByClient.keySet());
    clientIds.addAll(other.sequencesByClient.keySet());
    for (int clientId : clientIds) {
      result.sequencesByClient.put(
          clientId, getRanges(clientId).combineWith(other.getRanges(clientId), operator));
    }
    return result;
  }
}
