<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>chat.harbor</groupId>
    <artifactId>harbor</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>harbor-assembly</artifactId>
  <description>Puts a node together from its store, links and pages, for the command and the Android app alike, and reports on its health.</description>

  <dependencies>
    <dependency>
      <groupId>chat.harbor</groupId>
      <artifactId>harbor-web</artifactId>
    </dependency>
  </dependencies>
</project>
