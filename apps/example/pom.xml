<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tessera-example-app</artifactId>
  <description>The worked example of docs/apps.md: a warehouse's stock.</description>

  <dependencies>
    <!-- The server has these three. Any other library goes into the jar. -->
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-app</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-app-kit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
