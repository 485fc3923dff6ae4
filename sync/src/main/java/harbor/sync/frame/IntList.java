package harbor.sync.frame;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An unchanging list that takes four bytes a number, where boxes take twenty. */
final class IntList extends AbstractList<Integer> implements RandomAccess {
  private final int[] numbers;

  IntList(List<Integer> boxed) {
    numbers = new int[boxed.size()];
    int at = 0;
    for (int each : boxed) numbers[at++] = each;
  }

  @Override
  public Integer get(int index) {
    return numbers[index];
  }

  @Override
  public int size() {
    return numbers.length;
  }
}
