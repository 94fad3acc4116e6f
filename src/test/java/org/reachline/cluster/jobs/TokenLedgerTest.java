package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.leftover.PagedTable;

@Timeout(120)
class TokenLedgerTest {
    @TempDir
    Path root;

    @Test
    void aRevocationEndsAllEarlierTokensOfItsOwnerAndNoOthers() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            catalog.tokens.add("ada", "first").join();
            catalog.tokens.add("ada", "second").join();
            catalog.tokens.add("bob", "bob's").join();
            assertThat(catalog.tokens.revoke("ada", "1").join()).isTrue();
            assertThat(catalog.tokens.revoke("nobody", "1").join()).isFalse();
            catalog.tokens.add("ada", "later").join();

            for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
                assertThat(List.of("first", "second", "bob's", "later", "unknown"))
                        .filteredOn(catalog.tokens::admits)
                        .containsExactly("bob's", "later");
            }
        }
    }

    @Test
    void aRevocationWinsWhicheverCopyIsMergedIntoTheOther() throws IOException {
        try (TestLedger revoking = TestLedger.form(root.resolve("revoking"), LedgerLimits.DEFAULT);
                TestLedger unaware = TestLedger.form(root.resolve("unaware"), LedgerLimits.DEFAULT)) {
            revoking.tokens.add("ada", "common").join();
            unaware.merge(revoking.asLeftover());
            revoking.tokens.revoke("ada", "1").join();
            revoking.tokens.add("ada", "after the revocation").join();
            unaware.wallMillis += 1_000;
            unaware.tokens.add("ada", "beside the revocation").join();
            unaware.tokens.add("bob", "bob's").join();

            PagedTable withoutRevocation = unaware.asLeftover();
            unaware.merge(revoking.asLeftover());
            revoking.merge(withoutRevocation);
            revoking.takeOver();

            for (TestLedger merged : List.of(revoking, unaware)) {
                assertThat(List.of("common", "after the revocation", "beside the revocation", "bob's"))
                        .filteredOn(merged.tokens::admits)
                        .containsExactly("after the revocation", "bob's");
            }
        }
    }
}
