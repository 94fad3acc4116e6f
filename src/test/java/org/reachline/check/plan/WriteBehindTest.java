package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.store.Store;
import org.reachline.testing.MemoryStore;

class WriteBehindTest {
    private static final byte[] KEY = {1};

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderSeesAValueOnlyIfItHasBecomeDurable(boolean syncWorks) {
        Store disk = syncWorks ? new MemoryStore() : Store.NONE;
        Store slow = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Thread.sleep(method.getName().equals("put") ? 100 : 0);
            return method.invoke(disk, arguments);
        });

        try (WriteBehind store = new WriteBehind(slow)) {
            store.put(KEY, KEY);

            assertThat(store.get(KEY).isPresent()).isEqualTo(syncWorks);
            assertThat(disk.get(KEY).isPresent()).isEqualTo(syncWorks);
        }
    }
}
