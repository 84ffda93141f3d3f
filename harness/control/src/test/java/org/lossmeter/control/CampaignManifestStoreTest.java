package org.lossmeter.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CampaignManifestStoreTest {
  /** A loop of links fails like a missing permission, also for root. */
  @Test
  void directoryThatCannotBeOpenedIsNotEmpty(@TempDir Path directory) throws IOException {
    CampaignManifestStore store = new CampaignManifestStore(directory);
    assertThat(store.listManifests()).isEmpty();

    Files.createSymbolicLink(directory.resolve("campaigns"), Path.of("campaigns"));

    assertThatIOException().isThrownBy(store::listManifests);
  }
}
