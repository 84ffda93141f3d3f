package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.airlift.compress.zstd.ZstdInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.InflaterInputStream;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.recording.RowSink;

/**
 * Finds the probe table's committed inserts in the events of one binary log file, whether they are
 * logged as rows or as statements, compressed or not. It decodes no other table's rows. Not
 * thread-safe.
 */
final class BinlogDecoder {
  static final int HEADER_BYTES = 19;

  /** Far above the size of a commit's probe rows, or of the statement that inserts them. */
  private static final int MAX_PROBE_EVENT_BYTES = 16 << 20;

  private static final int TYPE_OFFSET = 4;
  private static final int LENGTH_OFFSET = 9;
  private static final int END_POSITION_OFFSET = 13;
  private static final int FLAGS_OFFSET = 17;
  private static final int ARTIFICIAL_FLAG = 0x20;
  private static final int CHECKSUM_BYTES = 4;
  private static final int DATETIME_BYTES = 8;

  private static final int QUERY = 2;
  private static final int ROTATE = 4;
  private static final int FORMAT_DESCRIPTION = 15;
  private static final int XID = 16;
  private static final int TABLE_MAP = 19;
  private static final int WRITE_ROWS_V1 = 23;
  private static final int WRITE_ROWS_V2 = 30;
  private static final int MYSQL_PREVIOUS_GTIDS = 35;
  private static final int MYSQL_TRANSACTION_PAYLOAD = 40;
  private static final int MARIADB_CHECKPOINT = 161;
  private static final int MARIADB_GTID_LIST = 163;
  private static final int MARIADB_COMPRESSED_QUERY = 165;
  private static final int MARIADB_COMPRESSED_WRITE_ROWS = 166;

  private static final Set<Integer> FILE_HEADER_TYPES =
      Set.of(FORMAT_DESCRIPTION, MYSQL_PREVIOUS_GTIDS, MARIADB_CHECKPOINT, MARIADB_GTID_LIST);
  private static final Pattern ROW_LITERAL =
      Pattern.compile("\\(x'(\\p{XDigit}*+)',x'(\\p{XDigit}*+)'\\)");

  private final ProbeTable table;
  private final List<Consumer<RowSink>> uncommittedRows = new ArrayList<>();
  private long nextOffset;
  private int checksumBytes;
  private long probeTableId = -1;

  BinlogDecoder(ProbeTable table, long startOffset) {
    this.table = table;
    nextOffset = startOffset;
  }

  static int readEventLength(byte[] header) {
    return wrapBytes(header).getInt(LENGTH_OFFSET);
  }

  /**
   * Returns the next event, or no bytes at the end of {@code input}. Of an event that is too large
   * to hold probe rows, it returns only the header.
   *
   * @param keepsPayloads whether a compressed transaction of any size can hold probe rows
   */
  static byte[] readEvent(InputStream input, boolean keepsPayloads) throws IOException {
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (header.length == 0) {
      return header;
    }
    if (header.length < HEADER_BYTES || readEventLength(header) < HEADER_BYTES) {
      throw new IOException("a binary log event is shorter than its header");
    }
    int bodyBytes = readEventLength(header) - HEADER_BYTES;
    if (bodyBytes > MAX_PROBE_EVENT_BYTES
        && !(keepsPayloads && header[TYPE_OFFSET] == MYSQL_TRANSACTION_PAYLOAD)) {
      input.skipNBytes(bodyBytes);
      return header;
    }
    byte[] event = Arrays.copyOf(header, HEADER_BYTES + bodyBytes);
    if (input.readNBytes(event, HEADER_BYTES, bodyBytes) < bodyBytes) {
      throw new EOFException("a binary log event is shorter than " + event.length + " bytes");
    }
    return event;
  }

  /** Returns whether the server generated or repeated {@code event} for the stream. */
  static boolean isGenerated(byte[] event) {
    ByteBuffer header = wrapBytes(event);
    return (header.getShort(FLAGS_OFFSET) & ARTIFICIAL_FLAG) != 0
        || (event[TYPE_OFFSET] == FORMAT_DESCRIPTION && header.getInt(END_POSITION_OFFSET) == 0);
  }

  /** Returns the name of the file with which the stream continues, if {@code event} starts one. */
  static Optional<String> findStartedFile(byte[] event) {
    if (event[TYPE_OFFSET] != ROTATE || !isGenerated(event)) {
      return Optional.empty();
    }
    // The event precedes the format description, which tells whether there are checksums.
    int checksumOffset = event.length - CHECKSUM_BYTES;
    CRC32 checksum = new CRC32();
    checksum.update(event, 0, checksumOffset);
    int nameEnd =
        wrapBytes(event).getInt(checksumOffset) == (int) checksum.getValue()
            ? checksumOffset
            : event.length;
    int nameOffset = HEADER_BYTES + Long.BYTES;
    return Optional.of(new String(event, nameOffset, nameEnd - nameOffset, UTF_8));
  }

  /** Returns the offset after the events that a server writes when it creates {@code file}. */
  static long findHeaderEnd(InputStream file) throws IOException {
    long offset = file.readNBytes(BinlogFileReader.FIRST_EVENT_OFFSET).length;
    for (byte[] header = file.readNBytes(HEADER_BYTES);
        header.length == HEADER_BYTES
            && FILE_HEADER_TYPES.contains(Byte.toUnsignedInt(header[TYPE_OFFSET]));
        header = file.readNBytes(HEADER_BYTES)) {
      offset +=
          HEADER_BYTES
              + file.readNBytes(Math.max(0, readEventLength(header) - HEADER_BYTES)).length;
    }
    return offset;
  }

  /** Returns the file offset up to which every event has been decoded. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Decodes the next event of a replication stream. Throws at a gap or a malformed event. */
  void decodeEvent(byte[] event, RowSink sink) throws IOException {
    ByteBuffer header = wrapBytes(event);
    long endPosition = Integer.toUnsignedLong(header.getInt(END_POSITION_OFFSET));
    if (event[TYPE_OFFSET] == FORMAT_DESCRIPTION) {
      checksumBytes = event[event.length - CHECKSUM_BYTES - 1] == 0 ? 0 : CHECKSUM_BYTES;
    }
    if (isGenerated(event)) {
      return;
    }
    int eventBytes = readEventLength(event);
    // From version 11.4 on, MariaDB leaves the position of an event inside a transaction at 0.
    if (endPosition != 0 && endPosition != nextOffset + eventBytes) {
      throw new IOException(
          "expected an event at offset %s, but it starts at %s"
              .formatted(nextOffset, endPosition - eventBytes));
    }
    decodeBody(event, checksumBytes, sink);
    nextOffset += eventBytes;
  }

  private void decodeBody(byte[] event, int trailerBytes, RowSink sink) throws IOException {
    if (event.length < readEventLength(event)) {
      return;
    }
    ByteArrayInputStream body =
        new ByteArrayInputStream(
            Arrays.copyOfRange(event, HEADER_BYTES, event.length - trailerBytes));
    int type = Byte.toUnsignedInt(event[TYPE_OFFSET]);
    switch (type) {
      case QUERY, MARIADB_COMPRESSED_QUERY -> decodeQuery(type, body, sink);
      case XID -> commitRows(sink);
      case TABLE_MAP -> decodeTableMap(body);
      case WRITE_ROWS_V1, WRITE_ROWS_V2, MARIADB_COMPRESSED_WRITE_ROWS -> decodeRows(type, body);
      case MYSQL_TRANSACTION_PAYLOAD -> decodePayload(body, sink);
      default -> {}
    }
  }

  private void decodeQuery(int type, ByteArrayInputStream body, RowSink sink) throws IOException {
    body.read(11); // thread ID, execution time, length of the database name, error code
    body.read(body.readInteger(2)); // status variables
    body.readZeroTerminatedString(); // database name
    String sql =
        new String(type == QUERY ? body.read(body.available()) : inflateRest(body), ISO_8859_1);
    if (sql.startsWith("INSERT INTO " + table.name() + " ")) {
      for (Matcher row = ROW_LITERAL.matcher(sql); row.find(); ) {
        addRow(HexFormat.of().parseHex(row.group(1)), HexFormat.of().parseHex(row.group(2)));
      }
    } else if (sql.equals("COMMIT")) {
      commitRows(sink);
    } else if (sql.equals("ROLLBACK")) {
      uncommittedRows.clear();
    }
  }

  private void decodeTableMap(ByteArrayInputStream body) throws IOException {
    long tableId = readTableId(body);
    if (readName(body).equals(NodeSchema.DATABASE) && readName(body).equals(table.name())) {
      probeTableId = tableId;
    } else if (tableId == probeTableId) {
      probeTableId = -1;
    }
  }

  /** The columns are those of {@link NodeSchema#formatProbeTable}. */
  private void decodeRows(int type, ByteArrayInputStream body) throws IOException {
    if (readTableId(body) != probeTableId) {
      return;
    }
    if (type == WRITE_ROWS_V2) {
      body.read(body.readInteger(2) - 2); // extra data, such as the partition
    }
    int columnCount = body.readPackedInteger();
    // binlog_row_image=MINIMAL can omit shard and insert_time, and not every table has the latter.
    int columnBitmap = body.readInteger(1) & ((1 << columnCount) - 1);
    int trailingBytes = (columnBitmap >> 2 & 1) + (columnBitmap >> 3 & 1) * DATETIME_BYTES;
    ByteArrayInputStream rows =
        type == MARIADB_COMPRESSED_WRITE_ROWS ? new ByteArrayInputStream(inflateRest(body)) : body;
    while (rows.available() > 0) {
      rows.read(1); // NULL bitmap
      addRow(rows.read(rows.readInteger(2)), rows.read(rows.readInteger(3)));
      rows.readLong(trailingBytes);
    }
  }

  private void decodePayload(ByteArrayInputStream body, RowSink sink) throws IOException {
    while (body.readPackedInteger() != 0) {
      body.read(body.readPackedInteger()); // a header field
    }
    try (InputStream events = new ZstdInputStream(readRest(body))) {
      for (byte[] event = readEvent(events, false);
          event.length > 0;
          event = readEvent(events, false)) {
        decodeBody(event, 0, sink);
      }
    }
  }

  private static byte[] inflateRest(ByteArrayInputStream body) throws IOException {
    body.read(body.readInteger(1) & 0x07); // uncompressed length
    try (InputStream content = new InflaterInputStream(readRest(body))) {
      return content.readNBytes(MAX_PROBE_EVENT_BYTES);
    }
  }

  private static InputStream readRest(ByteArrayInputStream body) throws IOException {
    return new java.io.ByteArrayInputStream(body.read(body.available()));
  }

  private static long readTableId(ByteArrayInputStream body) throws IOException {
    long tableId = body.readLong(6);
    body.read(2); // flags
    return tableId;
  }

  private static String readName(ByteArrayInputStream body) throws IOException {
    body.read(1); // length
    return body.readZeroTerminatedString();
  }

  private void addRow(byte[] key, byte[] value) {
    uncommittedRows.add(sink -> sink.acceptRow(key, 0, key.length, value, 0, value.length));
  }

  private void commitRows(RowSink sink) {
    uncommittedRows.forEach(row -> row.accept(sink));
    uncommittedRows.clear();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
