package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Place;
import org.reachline.platform.store.Cbor;

class SourcesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"./m.tnces, ./m.tnces", "m.tnces, ./m.tnces", "./m.tnces, m.tnces"})
    void namesMayBeginWithTheCurrentFolder(String main, String mainFile) {
        Map<String, byte[]> files = Map.of(
                mainFile,
                "import \"lib.tnces\"  configuration C { instance m : M }".getBytes(StandardCharsets.UTF_8),
                "./lib.tnces",
                "module M { place p = 1 }".getBytes(StandardCharsets.UTF_8));

        assertThat(ModelReader.read(new Sources(main, files))
                        .configurations()
                        .getFirst()
                        .places())
                .hasSize(1);
    }

    @Test
    void collectedFilesAreReadWithoutTheDiskAndEachOnlyOnce() throws IOException {
        Path library = write("shelf/deep/cell.tnces", "import \"../part.tnces\" module Cell { instance x : Part }");
        write("shelf/part.tnces", "import \"deep/cell.tnces\" module Part { place p }");
        write("line/part.tnces", "module Decoy { }");
        Files.createSymbolicLink(folder.resolve("line/lib"), library.getParent());
        Path main = write("line/main.tnces", """
                import "./part.tnces" import "lib/cell.tnces" import "%s" import "main.tnces"
                configuration C { instance c : Cell instance d : Decoy }
                """.formatted(library));

        Sources sources = Sources.collect(main);
        MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        Sources received = Cbor.read(Cbor.write(sources), Sources.class);

        assertThat(received).isEqualTo(sources);
        assertThat(received.files()).hasSize(4);
        assertThat(ModelReader.read(received).configurations().getFirst().places())
                .map(Place::name)
                .containsExactly("c.x.p");
    }

    @Test
    void anImportNeverReachesAFileThatWasNotSent() throws IOException {
        Path onDisk = write("private.tnces", "configuration C { }");
        for (String path : List.of(onDisk.toString(), "private.tnces", "../".repeat(30) + onDisk)) {
            String main = folder.resolve("main.tnces").toString();
            Sources sources = new Sources(main, Map.of(main, ("import \"" + path + "\"").getBytes(UTF_8)));
            assertThatThrownBy(() -> ModelReader.read(sources)).hasMessageContaining("not among the model's files");
        }
    }

    @Test
    void errorsNameTheImportedFile() throws IOException {
        write("lib/cell.tnces", "\nmodule Cell { transition t : p -> }");
        Path main = write("main.tnces", "import \"lib/cell.tnces\"");
        assertThatThrownBy(() -> ModelReader.read(main))
                .hasMessageStartingWith(folder + "/lib/cell.tnces:2:30: unknown place");
    }

    @ParameterizedTest
    @CsvSource({"gone.tnces, no such file", "., not a regular file", "lib\\a.tnces, separate folders with '/'"})
    void aBadImportIsReportedWhereItStands(String path, String cause) throws IOException {
        Path main = write("main.tnces", "import \"" + path + "\"");
        assertThatThrownBy(() -> Sources.collect(main))
                .hasMessageStartingWith(main + ":1:8: cannot import")
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({"lib/cell.tnces", "typo/../parts.tnces"})
    void aMissingImportIsNotReplacedByAFileOfTheSameSimpleName(String path) throws IOException {
        Path library = write("shared/lib/cell.tnces", "import \"../parts.tnces\"");
        write("r1/parts.tnces", "configuration C { }");
        Files.createSymbolicLink(folder.resolve("r1/lib"), library.getParent());

        assertRefusedAlike(write("r1/main.tnces", "import \"parts.tnces\" import \"" + path + "\""), "no such file");
    }

    @ParameterizedTest
    @CsvSource({"cell.tnces, ../base/cell.tnces", "../base/cell.tnces, cell.tnces"})
    void aLinkedFileWhoseImportsDependOnTheWayToItIsRefusedInAnyOrder(String first, String second) throws IOException {
        for (Path file : List.of(
                write("base/cell.tnces", "import \"part.tnces\""), write("base/part.tnces", "import \"size.tnces\""))) {
            Files.createSymbolicLink(
                    Files.createDirectories(folder.resolve("r1")).resolve(file.getFileName()), file);
        }
        Path size = write("base/size.tnces", "constant N = 1");
        Path main = write("r1/main.tnces", "import \"%s\" import \"%s\" configuration C { }".formatted(first, second));
        assertRefusedAlike(main, "no such file");

        Path ownSize = write("r1/size.tnces", "constant N = 0");
        assertRefusedAlike(main, "ambiguous");

        Files.delete(ownSize);
        Files.createSymbolicLink(ownSize, size);
        assertThat(ModelReader.read(main).configurations()).hasSize(1);
    }

    @Test
    void filesOfDifferentFoldersKeepTheirOwnImportsThoughALinkGivesThemOneFolderByName() throws IOException {
        Path cell = write("shared/cell.tnces", "import \"part.tnces\"");
        write("shared/part.tnces", "module Shared { }");
        write("r1/part.tnces", "module Own { }");
        Files.createSymbolicLink(folder.resolve("r1/lib"), Files.createDirectory(folder.resolve("shared/lib")));
        Files.createSymbolicLink(folder.resolve("r1/cell.tnces"), cell);
        Path main = write("r1/main.tnces", """
                import "lib/../cell.tnces" import "part.tnces" configuration C { instance a : Shared instance b : Own }
                """);

        assertThat(ModelReader.read(main).configurations()).hasSize(1);
    }

    @Test
    void sentFilesAreFoundWhateverTheFormOfTheirAccents() {
        Map<String, byte[]> files =
                Map.of("m", "import \"F\u00f6\"".getBytes(UTF_8), "Fo\u0308", "configuration C { }".getBytes(UTF_8));

        assertThat(ModelReader.read(new Sources("m", files)).configurations()).hasSize(1);
    }

    /** The files as a cluster gets them must fail just as those on the disk do. */
    private static void assertRefusedAlike(Path main, String cause) {
        Throwable onDisk = catchThrowable(() -> ModelReader.read(main));
        assertThat(onDisk).hasMessageContaining("cannot import").hasMessageContaining(cause);
        Sources received = Cbor.read(Cbor.write(Sources.collectUpToFault(main)), Sources.class);
        assertThatThrownBy(() -> ModelReader.read(received)).hasMessage(onDisk.getMessage());
    }

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
