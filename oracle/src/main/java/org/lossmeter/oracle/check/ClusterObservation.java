package org.lossmeter.oracle.check;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the oracle saw of a cluster until its roles stopped changing.
 *
 * @param settled false if the roles were still changing when the oracle's timeout expired
 * @param primariesAtVerdict the writable nodes when lossmeter gave its verdict
 * @param primaries the writable nodes at the end
 * @param stored the identities on the remaining primary; null unless there is exactly one
 */
public record ClusterObservation(
    boolean settled,
    Set<String> primariesAtVerdict,
    Set<String> primaries,
    @Nullable IdentitySet stored,
    List<WritablePeriod> periods) {}
