//! A queue in which tasks take turns, so that one with few items is not behind one with many.

use std::collections::VecDeque;

/// The items of each task in their order, and the tasks in theirs.
pub(crate) struct Turns<K, T>(VecDeque<(K, VecDeque<T>)>);

impl<K, T> Default for Turns<K, T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, T> Turns<K, T> {
    pub fn push(&mut self, task: K, item: T) {
        match self.0.iter_mut().rfind(|(own, _)| *own == task) {
            Some((_, items)) => items.push_back(item),
            None => self.0.push_back((task, [item].into())),
        }
    }

    pub fn first(&self) -> Option<&T> {
        self.0.front()?.1.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        let (task, mut items) = self.0.pop_front()?;
        let item = items.pop_front();
        self.0.extend((!items.is_empty()).then_some((task, items)));
        item
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
