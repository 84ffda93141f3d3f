package org.lossmeter.recording.file;

import com.fasterxml.jackson.databind.MappingIterator;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.lossmeter.common.Json;
import org.lossmeter.common.StreamedContent;

/** The codec for a table of samples: one JSON object per line, compressed with gzip. */
public final class SampleTable {
  private SampleTable() {}

  public static StreamedContent encode(List<?> samples) {
    return output -> {
      GZIPOutputStream compressed = new GZIPOutputStream(output);
      OutputStream lines = new BufferedOutputStream(compressed);
      for (Object sample : samples) {
        lines.write(Json.toBytes(sample));
        lines.write('\n');
      }
      lines.flush();
      compressed.finish();
    };
  }

  /** Throws an unchecked exception if {@code content} is malformed, and leaves it open. */
  public static <T> List<T> decode(InputStream content, Class<T> type) {
    try (InputStream lines = new GZIPInputStream(new ByteArrayInputStream(content.readAllBytes()));
        MappingIterator<T> samples = Json.getMapper().readerFor(type).readValues(lines)) {
      return samples.readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
