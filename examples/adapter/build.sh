#!/bin/sh
# Builds the example adapter with a JDK and an unpacked distribution.
set -eu

if [ $# -ne 2 ]; then
  echo "Usage: sh build.sh DISTRIBUTION_DIRECTORY OUTPUT_JAR" >&2
  exit 2
fi
source_directory=$(dirname "$0")
class_directory=$(mktemp -d)
trap 'rm -rf "$class_directory"' EXIT

javac --release 17 -proc:none -cp "$1/lib/*" -d "$class_directory" "$source_directory"/java/com/example/*.java
jar --create --file "$2" -C "$class_directory" . -C "$source_directory/resources" .
