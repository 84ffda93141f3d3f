package org.lossmeter.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The JSON dialect of every file and control message: snake_case names, sorted map keys, no null
 * properties, and durations as text. Output does not depend on the locale or the platform.
 * Thread-safe.
 */
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          // Double.toString differs between Java 17 and 19; this writer does not.
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .addModule(
              new SimpleModule()
                  .addSerializer(Duration.class, new DurationSerializer())
                  .addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  private static final ObjectWriter INDENTING_WRITER =
      MAPPER.writer(
          new DefaultPrettyPrinter(
                  Separators.createDefaultInstance()
                      .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                      .withObjectEmptySeparator("")
                      .withArrayEmptySeparator(""))
              .withObjectIndenter(new DefaultIndenter("  ", "\n")));

  private Json() {}

  /** Returns the shared mapper. Callers must not reconfigure it. */
  public static ObjectMapper getMapper() {
    return MAPPER;
  }

  /** Serializes {@code value} as one line of UTF-8, without a line terminator. */
  public static byte[] toBytes(@Nullable Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Serializes {@code value} as an indented UTF-8 document that ends with a line feed. */
  public static byte[] toIndentedBytes(Object value) {
    try {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      writeIndented(value, output);
      return output.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the bytes of {@link #toIndentedBytes} to {@code output}, and leaves it open. */
  public static void writeIndented(Object value, OutputStream output) throws IOException {
    writeIndented(value, new OutputStreamWriter(output, UTF_8));
  }

  /** Writes the text of {@link #toIndentedBytes} to {@code writer}, and leaves it open. */
  public static void writeIndented(Object value, Writer writer) throws IOException {
    INDENTING_WRITER.without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(writer, value);
    writer.append('\n').flush();
  }

  /**
   * Deserializes {@code bytes} as {@code type}.
   *
   * @throws UncheckedIOException if {@code bytes} is malformed or has an unknown property
   */
  public static <T> T fromBytes(byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static final class DurationSerializer extends JsonSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(Durations.format(value));
    }
  }

  private static final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Durations.parse(parser.getText());
    }
  }
}
