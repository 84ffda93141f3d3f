package org.lossmeter.adapter;

import org.lossmeter.settings.ProcessConfiguration;

/**
 * The arguments of {@link NodeLauncher#restoreNode}.
 *
 * @param primary the settled primary, which is not {@code node}
 * @param cursor a {@link RowReader} cursor from before the node's previous restore, or {@link
 *     RowReader#NO_CURSOR}
 */
public record RestoreRequest(
    AdapterContext context,
    ProcessConfiguration node,
    NodeProcess process,
    String primary,
    String cursor) {}
