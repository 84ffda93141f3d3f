package org.lossmeter.controller.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.load.Checkpoint;

/**
 * A read of {@code node} under load.
 *
 * @param name the marker of {@code checkpoints}
 * @param previousName the marker of the previous round's read, which was set after {@code cursor}
 *     was taken
 */
public record ReadRequest(
    String node,
    String cursor,
    String name,
    @Nullable String previousName,
    List<Checkpoint> checkpoints) {}
