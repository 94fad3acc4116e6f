package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cli.option.TimeConverter;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.time.SystemZone;
import org.reachline.platform.transport.Peer;

/** Commands work in containers, on network disks, under batch schedulers and beside other JDKs. */
class SurroundingsTest {
    private static final Path SCRIPTS = Path.of("scripts").toAbsolutePath();

    @TempDir
    Path folder;

    /** Prints how its arguments, which are local times, are read and then shown. */
    static final class LocalTimes {
        public static void main(String[] times) {
            for (String time : times) {
                Instant instant = new TimeConverter().convert(time);
                LocalDateTime shown = SystemZone.toLocal(instant);
                System.out.println(instant + " " + shown);
            }
        }
    }

    /** Writes a new connection file over the one that it is given. */
    static final class Rewrite {
        public static void main(String[] file) throws Exception {
            ClusterFile.create(List.of(new Peer("rewritten", "127.0.0.1", 1, "")))
                    .write(Path.of(file[0]));
        }
    }

    @BeforeEach
    void writeModel() throws Exception {
        Files.writeString(folder.resolve("lamp.tnces"), """
                module Lamp { place lit = 1  transition flash : lit[2, inf] -> lit }
                configuration Cell { instance lamp : Lamp }
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Europe/Berlin", "CET-1CEST,M3.5.0,M10.5.0/3"})
    void localTimesFollowSummerTimeHoweverTheZoneIsGiven(String zone) throws Exception {
        String times = "2027-01-05T18:00 2027-07-05T18:00 2027-03-28T02:30 2027-10-31T02:30 2027-10-31T03:30";

        CommandRun run = bash("TZ=%s jvm '%s' %s".formatted(zone, LocalTimes.class.getName(), times));

        assertThat(run.expect(0).out().lines())
                .containsExactly(
                        "2027-01-05T17:00:00Z 2027-01-05T18:00",
                        "2027-07-05T16:00:00Z 2027-07-05T18:00",
                        "2027-03-28T01:30:00Z 2027-03-28T03:30",
                        "2027-10-31T00:30:00Z 2027-10-31T02:30",
                        "2027-10-31T02:30:00Z 2027-10-31T03:30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rw", "ro"})
    void aFileThatIsMountedOnItsOwnIsWritten(String folderMode) throws Exception {
        withOwnMounts("""
                        mkdir out && mount -t tmpfs none out || exit 9
                        for file in report.xml graph.aut cluster.json; do
                          printf '%%1000s' >$file && touch out/$file && mount --bind $file out/$file || exit 9
                        done
                        mount -o remount,%s out || exit 9
                        reachline check lamp.tnces --junit out/report.xml && reachline export lamp.tnces -o out/graph.aut &&
                          jvm '%s' out/cluster.json
                        """.formatted(folderMode, Rewrite.class.getName())).expect(0);

        assertThat(folder.resolve("report.xml")).content().contains("errors=\"0\"");
        assertThat(folder.resolve("graph.aut"))
                .content()
                .startsWith("des (0, 1, 1)")
                .doesNotEndWith(" ");
        assertThat(ClusterFile.read(folder.resolve("cluster.json")).catalog())
                .extracting(Peer::name)
                .containsExactly("rewritten");
    }

    @Test
    void soIsItWhereTheSystemSpeaksAnotherLanguage() throws Exception {
        withOwnMounts("""
                        touch report.xml mounted.xml && mount --bind report.xml mounted.xml || exit 9
                        LANGUAGE=de %s check lamp.tnces --data data --junit mounted.xml
                        """.formatted(quoted("../reachline"))).expect(0);

        assertThat(folder.resolve("report.xml")).content().contains("errors=\"0\"");
    }

    @Test
    void withoutLocksAWholeExportIsWrittenAndAPartIsRefused() throws Exception {
        Files.writeString(folder.resolve("nolocks.c"), """
                #define _GNU_SOURCE
                #include <dlfcn.h>
                #include <errno.h>
                #include <stdarg.h>
                enum { SET_LOCK = 6 };
                static int call(const char *name, int file, int command, va_list rest) {
                  if (command == SET_LOCK) return errno = ENOLCK, -1;
                  return ((int (*)(int, int, ...)) dlsym(RTLD_NEXT, name))(file, command, va_arg(rest, void *));
                }
                int fcntl(int file, int command, ...) { va_list rest; va_start(rest, command); return call("fcntl", file, command, rest); }
                int fcntl64(int file, int command, ...) { va_list rest; va_start(rest, command); return call("fcntl64", file, command, rest); }
                """);
        assumeTrue(bash("command -v cc").exitCode() == 0, "there is no C compiler");
        bash("cc -shared -fPIC -o nolocks.so nolocks.c -ldl").expect(0);
        String export = "LD_PRELOAD=$PWD/nolocks.so reachline export lamp.tnces -o ";

        bash(export + "whole.parquet").expect(0);
        CommandRun part = bash(export + "part.parquet --part 2/2");

        assertThat(folder.resolve("whole.parquet/manifest.json")).isNotEmptyFile();
        assertThat(folder.resolve("whole.parquet/unfinished")).doesNotExist();
        assertThat(part.expect(2).err()).contains("cannot lock", "part.parquet");
    }

    @Test
    void aSchedulersVariablesDoNotCountAsCores() throws Exception {
        assertThat(bash("OMP_NUM_THREADS=999 " + quoted("count-cores")).out())
                .isEqualTo(bash("OMP_THREAD_LIMIT=1 " + quoted("count-cores")).out())
                .isNotEqualTo("999\n");
    }

    @Test
    void aQuotaOfProcessorTimeLimitsTheCores() throws Exception {
        CommandRun run = withOwnMounts("""
                mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir cpu || exit 9
                echo 50000 100000 >cpu.max && echo 50000 >cpu/cpu.cfs_quota_us && echo 100000 >cpu/cpu.cfs_period_us
                """ + quoted("count-cores"));

        assertThat(run.expect(0).out()).isEqualTo("1\n");
    }

    @ParameterizedTest
    @CsvSource({
        "25.0.3, 25.0.4, first",
        "25.0.10, 26, first",
        "26, 25.0.3, second",
        "25.0.2, 25.0.3.1, second",
        "25, 26.0.1, second",
        "21.0.9, 25.0.2, ''"
    })
    void aMendedJdk25IsPreferredAndAnEarlierOneRefused(String first, String second, String chosen) throws Exception {
        // The script's copy does not look among this machine's own JDKs.
        CommandRun run = bash("""
                jdk() { mkdir -p $1/bin && install /dev/null $1/bin/java && echo "JAVA_VERSION=\\"$2\\"" >$1/release; }
                jdk first %s && jdk second %s && sed 's|/usr/lib/jvm|none|' %s >find-jdk
                HOME=$PWD JAVA_HOME=$PWD/first PATH=$PWD/second/bin:$PATH bash find-jdk
                """.formatted(first, second, quoted("find-jdk")));

        if (chosen.isEmpty()) {
            assertThat(run.expect(2).err()).contains("25.0.3 or later", "is 25.0.2");
        } else {
            assertThat(run.expect(0).out()).endsWith("/" + chosen + "\n");
        }
    }

    private static String quoted(String script) {
        return "'" + SCRIPTS.resolve(script) + "'";
    }

    private CommandRun withOwnMounts(String script) throws Exception {
        assumeTrue(
                bash("unshare -rm mount -t tmpfs none .").exitCode() == 0, "this user can have no mounts of its own");
        return bash(script, "unshare", "-rm");
    }

    /** The script can call {@code jvm CLASS} and {@code reachline}, which run this test's own classes. */
    private CommandRun bash(String script, String... wrapper) throws Exception {
        String functions = """
                classes=$1
                jvm() { "$0/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$classes" "$@"; }
                reachline() { jvm org.reachline.cli.Main "$@" --threads 1 --memory 128m --data data; }
                """;
        String classes = String.join(
                ":",
                Stream.of(System.getProperty("java.class.path").split(":"))
                        .map(entry -> Path.of(entry).toAbsolutePath().toString())
                        .toList());
        Stream<String> command = Stream.of("bash", "-c", functions + script, System.getProperty("java.home"), classes);
        return CommandRun.launch(
                folder, Stream.concat(Stream.of(wrapper), command).toArray());
    }
}
