/** Times the product from outside, as processes started through its launcher, and checks what they answer. */
package org.reachline.tools.bench;
