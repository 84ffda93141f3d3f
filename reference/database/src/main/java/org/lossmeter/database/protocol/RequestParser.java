package org.lossmeter.database.protocol;

import java.util.Arrays;
import org.lossmeter.common.Words;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.MalformedDataException;

/**
 * Parses RESP2 requests, which are arrays of bulk strings, from input split at any byte. Netty's
 * Redis codec would allocate several objects per argument. Not thread-safe.
 */
public final class RequestParser {
  /** Upper bound of the sum of one request's argument lengths. */
  public static final int MAX_REQUEST_BYTES = 2 << 20;

  public static final int MAX_ARGUMENT_COUNT = 4096;

  private static final byte[] NO_INPUT = new byte[0];

  // The next expected input, in order. A store of an enum constant would cost a write barrier.
  private static final int TYPE = 0;
  private static final int DIGITS = 1;
  private static final int LENGTH_LINE_FEED = 2;
  private static final int CONTENT = 3;
  private static final int CONTENT_CARRIAGE_RETURN = 4;
  private static final int CONTENT_LINE_FEED = 5;

  private final ByteSlices request = new ByteSlices();

  private byte[] input = NO_INPUT;
  private int inputOffset;
  private int inputLength;
  private boolean inputBorrowed;
  private int state = TYPE;
  private int missingArgumentCount;
  private int availableBytes;
  private int number;
  private int contentOffset;

  /** Returns the last complete request, which is valid until the next {@link #parseRequest}. */
  public ByteSlices getRequest() {
    return request;
  }

  /** Appends input. {@code bytes} must not change until {@link #retainInput}. */
  public void addInput(byte[] bytes, int length) {
    int unparsedLength = inputLength - inputOffset;
    inputBorrowed = unparsedLength == 0;
    if (inputBorrowed) {
      input = bytes;
    } else {
      input = Arrays.copyOfRange(input, inputOffset, inputLength + length);
      System.arraycopy(bytes, 0, input, unparsedLength, length);
    }
    inputOffset = 0;
    inputLength = unparsedLength + length;
  }

  /** Copies the unparsed input, if it is still in the caller's array. */
  public void retainInput() {
    if (inputBorrowed && hasInput()) {
      input = takeInput();
      inputOffset = 0;
      inputLength = input.length;
      inputBorrowed = false;
    }
  }

  /** Removes and returns the unparsed input. */
  public byte[] takeInput() {
    byte[] unparsed = Arrays.copyOfRange(input, inputOffset, inputLength);
    inputOffset = inputLength;
    return unparsed;
  }

  public boolean hasInput() {
    return inputOffset < inputLength;
  }

  /**
   * Consumes the input up to the end of a request and returns true, or all of it and returns false.
   *
   * @throws MalformedDataException if the request is invalid or exceeds {@code maxRequestBytes}
   */
  public boolean parseRequest(int maxRequestBytes) {
    byte[] bytes = input;
    int limit = inputLength;
    int offset = inputOffset;
    boolean complete = false;
    // Each state falls through to the next, so a whole argument takes one iteration.
    while (offset < limit && !complete) {
      if (state == TYPE) {
        expectByte(missingArgumentCount == 0 ? '*' : '$', bytes[offset++]);
        number = -1;
        state = DIGITS;
      }
      while (state == DIGITS && offset < limit) {
        byte character = bytes[offset++];
        if (character == '\r' && number >= 0) {
          state = LENGTH_LINE_FEED;
        } else if (character < '0' || character > '9' || number == 0) {
          throw new MalformedDataException(
              "unexpected byte " + (character & 0xFF) + " in a length");
        } else {
          number = (number < 0 ? 0 : 10 * number) + character - '0';
          if (number > (missingArgumentCount == 0 ? MAX_ARGUMENT_COUNT : availableBytes)) {
            throw createLimitException();
          }
        }
      }
      if (state == LENGTH_LINE_FEED && offset < limit) {
        expectByte('\n', bytes[offset++]);
        if (missingArgumentCount == 0) {
          startRequest(maxRequestBytes);
          continue;
        }
        availableBytes -= number;
        contentOffset = request.reserveSlice(number);
        state = CONTENT;
      }
      if (state == CONTENT) {
        int byteCount = Math.min(number, limit - offset);
        Words.copyWithOverrun(bytes, offset, request.getArray(), contentOffset, byteCount);
        offset += byteCount;
        contentOffset += byteCount;
        number -= byteCount;
        state = number == 0 ? CONTENT_CARRIAGE_RETURN : CONTENT;
      }
      if (state == CONTENT_CARRIAGE_RETURN && offset < limit) {
        expectByte('\r', bytes[offset++]);
        state = CONTENT_LINE_FEED;
      }
      if (state == CONTENT_LINE_FEED && offset < limit) {
        expectByte('\n', bytes[offset++]);
        state = TYPE;
        complete = --missingArgumentCount == 0;
      }
    }
    inputOffset = offset;
    return complete;
  }

  private void startRequest(int maxRequestBytes) {
    if (number == 0) {
      throw new MalformedDataException("request has no command name");
    }
    request.clear();
    missingArgumentCount = number;
    availableBytes = maxRequestBytes;
    state = TYPE;
  }

  private MalformedDataException createLimitException() {
    return new MalformedDataException(
        missingArgumentCount == 0
            ? "request has more than " + MAX_ARGUMENT_COUNT + " arguments"
            : "argument exceeds the request's remaining " + availableBytes + " bytes");
  }

  private static void expectByte(char expected, byte actual) {
    if (actual != expected) {
      throw createByteException(expected, actual);
    }
  }

  private static MalformedDataException createByteException(char expected, byte actual) {
    return new MalformedDataException(
        "expected byte " + (int) expected + ", found " + Byte.toUnsignedInt(actual));
  }
}
