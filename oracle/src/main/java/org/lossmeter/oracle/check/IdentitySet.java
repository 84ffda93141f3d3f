package org.lossmeter.oracle.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Write identities at one bit each. Sequence numbers must be below 2^31. Not thread-safe. */
public final class IdentitySet {
  private final Map<Integer, BitSet> sequencesByClient = new HashMap<>();

  /** Adds an inclusive range. Returns false if any of its identities was already a member. */
  public boolean addRange(int clientId, long firstSequence, long lastSequence) {
    BitSet sequences = sequencesByClient.computeIfAbsent(clientId, unused -> new BitSet());
    int start = Math.toIntExact(firstSequence);
    int end = Math.toIntExact(lastSequence + 1);
    boolean isNew = end - start == 1 ? !sequences.get(start) : sequences.get(start, end).isEmpty();
    sequences.set(start, end);
    return isNew;
  }

  /** Returns a copy of one client's sequence numbers. */
  BitSet getSequences(int clientId) {
    return (BitSet) sequencesByClient.getOrDefault(clientId, new BitSet()).clone();
  }

  /** Returns whether any identity of an inclusive range is a member. */
  boolean intersectsRange(int clientId, long firstSequence, long lastSequence) {
    BitSet sequences = sequencesByClient.get(clientId);
    return sequences != null
        && !sequences.get((int) firstSequence, (int) lastSequence + 1).isEmpty();
  }

  List<Integer> listClients() {
    return sequencesByClient.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  public long countIdentities() {
    return sequencesByClient.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  boolean isEmpty() {
    return listClients().isEmpty();
  }

  IdentitySet unionWith(IdentitySet other) {
    return combineSets(other, BitSet::or);
  }

  IdentitySet intersectWith(IdentitySet other) {
    return combineSets(other, BitSet::and);
  }

  IdentitySet subtractSet(IdentitySet other) {
    return combineSets(other, BitSet::andNot);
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

  private IdentitySet combineSets(IdentitySet other, BiConsumer<BitSet, BitSet> operation) {
    IdentitySet result = new IdentitySet();
    Set<Integer> clientIds = new HashSet<>(sequencesByClient.keySet());
    clientIds.addAll(other.sequencesByClient.keySet());
    for (int clientId : clientIds) {
      BitSet sequences = getSequences(clientId);
      operation.accept(sequences, other.sequencesByClient.getOrDefault(clientId, new BitSet()));
      result.sequencesByClient.put(clientId, sequences);
    }
    return result;
  }
}
