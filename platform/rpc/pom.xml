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
  <artifactId>lossmeter-rpc</artifactId>
  <description>Framing, handshakes and remote calls.</description>

  <dependencies>
    <dependency>
      <groupId>org.lossmeter</groupId>
      <artifactId>lossmeter-network</artifactId>
    </dependency>
    <dependency>
      <groupId>org.lossmeter</groupId>
      <artifactId>lossmeter-network</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.lossmeter</groupId>
      <artifactId>lossmeter-common</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
