/** Steps and switches on unpacked states, for any model, with jumps over idle time. */
package org.reachline.semantics.step;
