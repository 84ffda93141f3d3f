<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.lossmeter</groupId>
    <artifactId>lossmeter</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lossmeter-common</artifactId>
  <description>JSON, durations, durable files and other utilities of every module.</description>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
      <version>2.22.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Writes the source digest that BuildInfo reports. Only equal builds are pooled or may connect. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <executions>
          <execution>
            <phase>generate-resources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <checksum algorithm="SHA-256" totalproperty="source.digest" forceoverwrite="true"
                    todir="${project.build.directory}/source-checksums">
                  <fileset dir="${project.basedir}/../.." includes="pom.xml,*/*/pom.xml,*/*/src/main/**"
                      excludes="harness/system-tests/**,harness/simulation/**,examples/**"/>
                </checksum>
                <echo file="${project.build.outputDirectory}/org/lossmeter/common/build.properties">
                  version=${project.version}
                  digest=${source.digest}
                </echo>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- Other modules' tests use KnownIssue. Maven resolves this jar even with maven.test.skip. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
