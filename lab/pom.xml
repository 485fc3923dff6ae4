<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>chat.harbor</groupId>
    <artifactId>harbor</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>harbor-lab</artifactId>
  <description>Scenarios, the emulated air, the simulator, the checker and benchmarks.</description>

  <properties>
    <argLine>@src/test/jvm.options</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>chat.harbor</groupId>
      <artifactId>harbor-web</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm</artifactId>
      <version>9.9.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
