package org.lossmeter.coordinator.fleet;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Inventory;
import org.lossmeter.settings.InventoryLoader;

/**
 * Follows the edits of an inventory file. An edit counts once two successive reads agree, because
 * the beginning of a file that is still being saved can be valid. Not thread-safe.
 */
final class InventoryWatcher {
  /** Exactly one component is null. */
  private record Read(@Nullable Inventory inventory, @Nullable String error) {}

  private final Path file;
  private final Consumer<String> log;
  private Inventory inventory;
  private Read lastRead;
  private Read lastStableRead;

  InventoryWatcher(Path file, Inventory inventory, Consumer<String> log) {
    this.file = file;
    this.log = log;
    this.inventory = inventory;
    this.lastRead = new Read(inventory, null);
    this.lastStableRead = lastRead;
  }

  /** Reads the file, and returns the last inventory that was valid and stable. */
  Inventory pollInventory() {
    Read read = readFile();
    if (read.equals(lastRead) && !read.equals(lastStableRead)) {
      lastStableRead = read;
      inventory = Objects.requireNonNullElse(read.inventory, inventory);
      if (read.error != null) {
        log.accept(
            "Warning: the edited inventory is invalid, so the machines stay the same: "
                + read.error);
      }
    }
    lastRead = read;
    return inventory;
  }

  private Read readFile() {
    try {
      return new Read(InventoryLoader.load(file), null);
    } catch (UsageException e) {
      return new Read(null, e.getMessage());
    }
  }
}
