package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a trial's result that belongs to {@code load.application}. The trial's counts include
 * these writes.
 *
 * @param clientIds the application's clients that issued a write
 * @param counts null if the verdict is invalid
 * @param duplicates the writes for which a read returned several rows
 * @param problems the distinct messages about the program's exits, delays and output
 */
public record ApplicationResult(
    String name,
    List<Integer> clientIds,
    @Nullable Counts counts,
    long duplicates,
    List<String> problems) {}
