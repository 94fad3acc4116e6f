package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.CatalogMember;

class BirthmarkTest {
    @Test
    void anEarlierReleasesCopyIsBelievedUnlessItHasBeenBroughtHere(@TempDir Path folder) throws IOException {
        Copy copy = new Copy(folder.resolve("1"));
        Files.createDirectories(copy.log());
        Birthmark mark = new Birthmark(copy);
        assertThat(mark.isGenuine()).isTrue();

        CatalogMember.noteArrival(folder);
        assertThat(mark.isGenuine()).isFalse();

        mark.renew();
        CatalogMember.noteArrival(folder);
        assertThat(mark.isGenuine()).isTrue();
    }
}
