package org.lossmeter.database.replication;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.storage.Storage;

/**
 * What a node has durably promised.
 *
 * @param term the highest term adopted; 0 on an empty disk
 * @param primary the term's primary, or null while the node is only fenced
 * @param replicaSet the replicas whose acks count in this term; empty if not known
 * @param caughtUp false from an empty or corrupt disk until the node has copied a primary's log
 */
record TermState(long term, @Nullable String primary, List<String> replicaSet, boolean caughtUp) {
  private static final String FILE_NAME = "term";

  static TermState load(Storage storage) throws IOException {
    byte[] content = storage.readFile(FILE_NAME);
    if (content == null) {
      return new TermState(0, null, List.of(), false);
    }
    try {
      return Json.fromBytes(Frames.readBody(new ByteReader(content)).readField(), TermState.class);
    } catch (MalformedDataException e) {
      throw new IOException(
          "file '" + FILE_NAME + "' is corrupt; empty the data directory to rejoin", e);
    }
  }

  void save(Storage storage) throws IOException {
    byte[] json = Json.toBytes(this);
    ByteWriter output = new ByteWriter();
    int frameOffset = Frames.startFrame(output);
    output.writeField(json, 0, json.length);
    Frames.finishFrame(output, frameOffset);
    storage.replaceFile(FILE_NAME, output.toByteArray());
  }

  TermState withCaughtUp(boolean newCaughtUp) {
    return new TermState(term, primary, replicaSet, newCaughtUp);
  }
}
