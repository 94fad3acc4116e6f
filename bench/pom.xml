<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.reachline</groupId>
    <artifactId>reachline-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../parent</relativePath>
  </parent>
  <artifactId>reachline-bench</artifactId>
  <name>Reachline's benchmarks</name>
  <description>The command "bench", which times Reachline and translates models for other checkers</description>

  <dependencies>
    <dependency>
      <groupId>org.reachline</groupId>
      <artifactId>reachline</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>reachline-bench</finalName>
  </build>
</project>
