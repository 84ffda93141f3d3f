package org.lossmeter.adapters.configuration;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lossmeter.common.UsageException;

/** Orders the nodes of a capture as a trial starts them. */
public final class CapturedNodes {
  private CapturedNodes() {}

  /** Returns {@code nodes} with the primary first, and throws unless there is exactly one. */
  public static <T> List<T> sortPrimaryFirst(
      List<T> nodes, Predicate<T> isPrimary, Function<T, String> getAddress) {
    List<String> primaries = nodes.stream().filter(isPrimary).map(getAddress).toList();
    if (primaries.size() != 1) {
      throw new UsageException(
          "a capture needs one primary and its replicas, but the nodes that replicate from no other are "
              + primaries);
    }
    return nodes.stream().sorted(Comparator.comparing(node -> !isPrimary.test(node))).toList();
  }
}
