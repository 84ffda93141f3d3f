package org.lossmeter.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryStorageTest {
  @Test
  void crashKeepsSyncedBytesAndCanLeaveAnyUnsyncedPrefix() throws IOException {
    MemoryStorage original = new MemoryStorage();
    try (StorageFile file = original.openFile("log")) {
      file.append(ByteBuffer.wrap(new byte[] {1, 2}));
      file.sync();
      file.append(ByteBuffer.wrap(new byte[] {3, 4, 5}));
    }
    Random random = new Random(1);
    Set<Integer> lengths = new HashSet<>();

    for (int iteration = 0; iteration < 100; iteration++) {
      MemoryStorage copy = original.copy();
      copy.crash(random);
      assertThat(copy.readFile("log")).startsWith(1, 2);
      lengths.add(copy.readFile("log").length);
    }

    assertThat(lengths).containsExactlyInAnyOrder(2, 3, 4, 5);
    assertThat(original.readFile("log")).containsExactly(1, 2, 3, 4, 5);
  }
}
