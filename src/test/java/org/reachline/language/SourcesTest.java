package org.reachline.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.reachline.store.Cbor;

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

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
