<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>chat.harbor</groupId>
    <artifactId>harbor</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>harbor-sync</artifactId>
  <description>Frames, repair, relay, reconciliation and custody. Pure.</description>

  <dependencies>
    <dependency>
      <groupId>chat.harbor</groupId>
      <artifactId>harbor-room</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <!-- Not through a jar of room's tests, which a build that skips tests would lack. -->
              <compileSourceRoots>
                <root>${project.build.testSourceDirectory}</root>
                <root>${project.basedir}/../room/src/test/java/harbor/fuzzing</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>@src/test/jvm.options</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
